import { createBanner, createNote, createText } from "./elements.js";
import { formatAge } from "./format.js";

const minRefreshIntervalMs = 1000;
// A source that is slow to load is refreshed less often, which bounds the load that an open page causes.
const idleToLoadRatio = 4;
const maxIdleMs = 4000;
const staleAgeMs = 5000;

// One request of a view, which is repeated at its own pace, so that a slow one delays no other.
export class Source {
  value;
  error;
  #load;
  #loadedAt;
  #version = 0;
  #wake;

  constructor(load) {
    this.#load = load;
  }

  async refreshUntilAborted(signal, onChange) {
    while (!signal.aborted) {
      const [version, startTime] = [this.#version, performance.now()];
      const outcome = await this.#load().then((value) => ({ value, error: undefined }), (error) => ({ error }));
      if (signal.aborted || version !== this.#version) continue;
      Object.assign(this, outcome);
      if (!outcome.error) this.#loadedAt = Date.now();
      onChange();
      const idleMs = Math.min(maxIdleMs, Math.max(minRefreshIntervalMs, (performance.now() - startTime) * idleToLoadRatio));
      await new Promise((resolve) => {
        this.#wake = resolve;
        // A hidden tab gets no animation frames, so it sends no requests.
        setTimeout(() => requestAnimationFrame(resolve), idleMs);
      });
    }
  }

  // Loads again at once, and discards the answer to a request that is in flight.
  reload() {
    this.#version++;
    this.#wake?.();
  }

  // Returns the nodes of the latest value, after a notice if that is missing or old.
  render(renderValue) {
    if (!this.#loadedAt) return this.error ? createBanner("error", "bad", createText(this.error.message)) : createNote("Loading…");
    const isStale = this.error || Date.now() - this.#loadedAt > staleAgeMs;
    return [
      isStale && createBanner("stale", "warning", createText(`Last updated ${formatAge(this.#loadedAt)} ago. ${this.error?.message ?? ""}`)),
      renderValue(this.value),
    ];
  }
}
