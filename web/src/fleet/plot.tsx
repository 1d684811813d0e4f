import { useState } from "preact/hooks";
import { duration, utc } from "../format";
import { status } from "../peer/status";
import type { Sample } from "../peer/types";

interface Props {
  title: string;
  about: string;
  samples: Sample[];
  of: "markers_in_documents" | "heap_bytes";
  format: (value: number) => string;
}

type Point = Pick<Sample, "at" | Props["of"]>;

/** One quantity since the peer started, on a scale from zero. */
export function Plot({ title, about, samples: past, of, format }: Props) {
  const [pointed, setPointed] = useState<Point>();
  // The samples are thinned as they grow, so the last can be hours old.
  const now = { ...status.value!, at: status.value!.now };
  const samples: Point[] = [...past.filter(({ at }) => at < now.at), now];
  const start = samples[0].at;
  const seconds = Math.max(1, now.at - start);
  const peak = Math.max(...samples.map((sample) => sample[of]));
  const x = (sample: Point) => (100 * (sample.at - start)) / seconds;
  const line = samples.map((sample) => `${x(sample)},${100 - (94 * sample[of]) / Math.max(1, peak)}`).join(" ");
  const shown = pointed ?? now;
  function point(event: PointerEvent) {
    const { left, width } = (event.currentTarget as Element).getBoundingClientRect();
    setPointed(samples.find((sample) => x(sample) >= (100 * (event.clientX - left)) / width));
  }
  return (
    <section class="card plot">
      <div class="heading">
        <h2>
          {title} <span class="faint">{about}</span>
        </h2>
        <b>{format(shown[of])}</b>
      </div>
      <svg
        viewBox="0 0 100 100"
        preserveAspectRatio="none"
        role="img"
        aria-label={`${title} over time, at most ${format(peak)}`}
        onPointerMove={point}
        onPointerLeave={() => setPointed(undefined)}
      >
        {samples.length > 1 && <polygon points={`0,100 ${line} 100,100`} />}
        <polyline points={line} />
        {pointed && <line x1={x(pointed)} x2={x(pointed)} y1="0" y2="100" />}
      </svg>
      <div class="axis">
        <small>{samples.length > 1 ? `${duration(seconds)} ago` : "just started"}</small>
        <small>{pointed ? utc(pointed.at) : `peak ${format(peak)}`}</small>
        <small>now</small>
      </div>
    </section>
  );
}
