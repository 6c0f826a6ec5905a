// The token, and the polling of the HTTP API.

export const TOKEN_KEY = "kelvin-token";

const REFRESH_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 40_000;
/** The data on display counts as stale once its refresh has taken this long. */
const STALE_TIMEOUT_MILLIS = 2000;
/** A coordinator waits 3 s for a leader before it reports why it has none. */
const ERROR_REPLY_TIMEOUT_MILLIS = 6000;
const NO_RESPONSE_MESSAGE = "The coordinator does not respond";
/** The cause of a delay is unknown: the coordinator may be waiting for a leader. */
const DELAY_MESSAGE = "The cluster does not respond";

/** Returns the response's body. A thrown error has the HTTP status, if there was a response. */
export async function fetchJson(path, signal, timeoutMillis = REQUEST_TIMEOUT_MILLIS) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMillis)]),
  }).catch((cause) => {
    throw new Error(`${NO_RESPONSE_MESSAGE}: ${cause.message}`, { cause });
  });
  const body = await response.json();
  signal.throwIfAborted();
  if (!response.ok) {
    throw Object.assign(new Error(body.error.message), { status: response.status });
  }
  return body;
}

/** Repeats one refresh while the tab is visible. Each part of the page has its own, so none delays another. */
export class Poller {
  #refresh;
  #showError;
  #showDelay;
  #controller;

  /** refresh receives an AbortSignal. showError receives its errors, and showDelay one if it is overdue. */
  constructor(refresh, showError, showDelay = showError) {
    this.#refresh = refresh;
    this.#showError = showError;
    this.#showDelay = showDelay;
  }

  /** Aborts the refresh in flight, and starts the next one at once. */
  async restart() {
    this.stop();
    this.#controller = new AbortController();
    const { signal } = this.#controller;
    let hasErrorReply = false;
    while (!signal.aborted) {
      if (!document.hidden) {
        const reportDelay = () => signal.aborted || this.#showDelay(new Error(DELAY_MESSAGE));
        const staleTimer = setTimeout(reportDelay, hasErrorReply ? ERROR_REPLY_TIMEOUT_MILLIS : STALE_TIMEOUT_MILLIS);
        hasErrorReply = false;
        await this.#refresh(signal).catch((error) => {
          hasErrorReply = error.status !== undefined;
          return signal.aborted || this.#showError(error);
        });
        clearTimeout(staleTimer);
      }
      await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLIS));
    }
  }

  stop() {
    this.#controller?.abort();
  }
}
