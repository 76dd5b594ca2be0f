// The page inlines this classic script, so that the join and the transmuxer load together with the player.
{
  const controller = new AbortController();
  window.initialJoin = {
    request: { controller, response: fetch(document.currentScript?.dataset.url ?? "", { signal: controller.signal }) },
    worker: new Worker("/assets/hlsjs/hls.worker.js"),
  };
}
