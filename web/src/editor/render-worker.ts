import { renderBounded } from "./render";

onmessage = ({ data }: MessageEvent<Parameters<typeof renderBounded>>) => postMessage(renderBounded(...data));
