// HTTP requests with a timeout on silence, and cancelable delays.

/** A running node is never silent for this long, except at an HLS entry. */
export const SILENCE_TIMEOUT_MS = 2_900;

/** @typedef {{controller: AbortController, response: Promise<Response>}} PendingRequest */

export class StatusError extends Error {
  /**
   * @param {Response} response
   * @param {string} problemType The type of the problem in the body, or "".
   */
  constructor(response, problemType) {
    super(`the response has status ${response.status}`);
    this.response = response;
    this.problemType = problemType;
  }
}

/**
 * @param {URL | string} url
 * @returns {PendingRequest}
 */
export function startRequest(url, method = "GET") {
  const controller = new AbortController();
  return { controller, response: fetch(url, { method, signal: controller.signal }) };
}

/** One request. Each of its steps rejects with a TimeoutError after timeoutMs without a byte, and once signal has aborted. */
export class Exchange {
  #request;
  #signal;

  /**
   * @param {PendingRequest} request
   * @param {AbortSignal} signal
   */
  constructor(request, signal, timeoutMs = SILENCE_TIMEOUT_MS) {
    this.#request = request;
    this.#signal = signal;
    this.timeoutMs = timeoutMs;
  }

  /** Rejects with a StatusError unless the status is 2xx. */
  async readHeaders() {
    const response = await this.#awaitStep(this.#request.response);
    if (!response.ok) {
      const problem = await this.#awaitStep(response.json().catch(() => undefined));
      throw new StatusError(response, problem?.type ?? "");
    }
    return response;
  }

  /** Leaving the loop early cancels the body. */
  async *readChunks() {
    const reader = (await this.readHeaders()).body?.getReader();
    try {
      for (let chunk; reader && (chunk = (await this.#awaitStep(reader.read())).value);) {
        yield chunk;
      }
    } finally {
      reader?.cancel().catch(() => {}); // The loop has reported any error.
    }
  }

  async readText() {
    return this.#awaitStep((await this.readHeaders()).text());
  }

  /**
   * @template T
   * @param {Promise<T>} step
   */
  async #awaitStep(step) {
    const { controller } = this.#request;
    const abortRequest = () => controller.abort();
    const timer = setTimeout(() => controller.abort(new DOMException(`no byte for ${this.timeoutMs} ms`, "TimeoutError")), this.timeoutMs);
    this.#signal.addEventListener("abort", abortRequest);
    try {
      const result = await step;
      this.#signal.throwIfAborted();
      return result;
    } finally {
      clearTimeout(timer);
      this.#signal.removeEventListener("abort", abortRequest);
    }
  }
}

/**
 * Rejects with a StatusError if url has a status of 4xx. Any other failure is no evidence.
 * @param {URL | string} url
 * @param {AbortSignal} signal
 */
export async function checkAvailable(url, signal) {
  await new Exchange(startRequest(url, "HEAD"), signal).readHeaders().catch((error) => {
    if (error instanceof StatusError && error.response.status < 500) {
      throw error;
    }
  });
}

/**
 * Rejects after delayMs if signal has aborted.
 * @param {number} delayMs
 * @param {AbortSignal} signal
 */
export async function sleepFor(delayMs, signal) {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  signal.throwIfAborted();
}
