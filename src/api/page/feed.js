// Data that the page fetches repeatedly, and its age.

// Longer than the server waits for a silent process.
const MAX_RESPONSE_TIME_MS = 4_000;
const FETCH_TIMEOUT_MS = 15_000;

const sleep = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

export async function fetchJson(path, options) {
  // A page address with a user and a password is not a valid base for fetch().
  const response = await fetch(new URL(path, location.origin + location.pathname), options);
  if (!response.ok) throw new Error((await response.json().catch(() => null))?.error ?? `HTTP status ${response.status}`);
  return response.json();
}

export class Feed {
  #controller = new AbortController();
  #intervalMs;
  #isStopped = false;
  #updateTime = performance.now();
  #hasData = false;
  #error = null;

  // Passes the JSON at `path` to `render` after `delayMs`, and again `intervalMs` after each attempt.
  constructor(path, intervalMs, render, delayMs = 0) {
    this.#intervalMs = intervalMs;
    this.#pollPath(path, render, delayMs);
  }

  stop() {
    this.#isStopped = true;
    this.#controller.abort();
  }

  // Returns null while the data is current. Otherwise: its age in seconds, or null without any, and the cause.
  getFailure() {
    const ageMs = performance.now() - this.#updateTime;
    if (this.#error === null && ageMs < this.#intervalMs + MAX_RESPONSE_TIME_MS) return null;
    return {ageS: this.#hasData ? ageMs / 1000 : null, cause: this.#error ?? "stackbondctl web does not answer"};
  }

  async #pollPath(path, render, delayMs) {
    for (await sleep(delayMs); !this.#isStopped; await sleep(this.#intervalMs)) {
      const controller = this.#controller = new AbortController();
      const timer = setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
      try {
        const data = await fetchJson(path, {signal: controller.signal});
        if (this.#isStopped) return;
        render(data);
        this.#updateTime = performance.now();
        this.#hasData = true;
        this.#error = null;
      } catch (error) {
        if (!controller.signal.aborted) this.#error = error.message.trim();
      } finally {
        clearTimeout(timer);
      }
    }
  }
}
