// Renders the artwork from the image service, or else from the CDN. It passes the trace context on by hand.
'use strict';

const http = require('node:http');

const TIMEOUT_MS = 1000;
const isFixed = process.argv.includes('--fixed');

function getText(url, headers) {
  return new Promise((resolve, reject) => {
    http.get(url, {headers, signal: AbortSignal.timeout(TIMEOUT_MS)}, (response) => {
      response.toArray().then((chunks) => {
        if (response.statusCode === 200) {
          resolve(Buffer.concat(chunks).toString());
        } else {
          reject(new Error(`status ${response.statusCode} from ${url}`));
        }
      }, reject);
    }).on('error', reject);
  });
}

async function renderArtwork(traceHeaders) {
  try {
    return await getText(`${process.env.IMAGES_URL}/poster`, traceHeaders);
  } catch {
    // DEFECT: the fallback omits the trace context, so nothing shows which request its call belongs to.
    return getText(`${process.env.CDN_URL}/poster`, isFixed ? traceHeaders : {});
  }
}

http.createServer((request, response) => {
  const traceHeaders = Object.fromEntries(
    Object.entries(request.headers).filter(([name]) => name === 'traceparent' || name === 'tracestate'));
  renderArtwork(traceHeaders).then((text) => response.end(text), () => response.writeHead(502).end());
}).listen(process.env.PORT, '127.0.0.1');
