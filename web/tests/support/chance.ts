/** Seeded randomness, so that a failure can be run again. */
export class Chance {
  constructor(private state: number) {}

  below(limit: number): number {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    const mixed = Math.imul(this.state ^ (this.state >>> 15), 0x2c1b3c6d) >>> 0;
    return Math.floor((mixed / 2 ** 32) * limit);
  }

  pick<T>(choices: readonly T[]): T {
    return choices[this.below(choices.length)];
  }

  /** Text with all that makes counting hard. */
  awkwardText(length: number): string {
    return Array.from({ length }, () =>
      this.pick(["a", "b", " ", "\n", "\r\n", "é", "e\u0301", "🐧", "🐳", "氷"]),
    ).join("");
  }
}
