// Numbers and times in plain words. Times are UTC, because a fleet spans every zone.

export function number(value: number): string {
  return Math.round(value).toLocaleString("en-GB");
}

export function count(value: number, one: string, many = `${one}s`): string {
  return `${number(value)} ${value === 1 ? one : many}`;
}

export function bytes(value: number): string {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const power = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(1, value)) / 3));
  const scaled = value / 1000 ** power;
  return `${Number(scaled.toFixed(scaled < 10 ? 1 : 0))} ${units[power]}`;
}

export function duration(seconds: number): string {
  if (seconds < 90) return count(Math.max(1, Math.round(seconds)), "second");
  if (seconds < 90 * 60) return count(Math.round(seconds / 60), "minute");
  if (seconds < 48 * 3600) return count(Math.round(seconds / 3600), "hour");
  return count(Math.round(seconds / 86400), "day");
}

export function ago(seconds: number): string {
  return seconds < 10 ? "just now" : `${duration(seconds)} ago`;
}

export function utc(moment: number): string {
  return `${new Date(moment * 1000).toISOString().slice(0, 16).replace("T", " ")} UTC`;
}

export function utcToTheSecond(moment: number): string {
  return `${new Date(moment * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function names(all: string[], most = 4): string {
  const shown = all.length > most ? [...all.slice(0, most - 1), `${number(all.length - most + 1)} others`] : all;
  return new Intl.ListFormat("en-GB").format(shown);
}

export function splitName(name: string): { folder: string; file: string } {
  const slash = name.lastIndexOf("/");
  return { folder: name.slice(0, Math.max(0, slash)), file: name.slice(slash + 1) };
}
