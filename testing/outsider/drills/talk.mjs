// talk.mjs URL SECONDS MESSAGE...: sends two messages a second on a WebSocket, and prints all that comes within that time.
import { createRequire } from 'node:module';

const WebSocket = createRequire(`${process.cwd()}/testing/ccxt/`)('ws');
const [url, seconds, ...messages] = process.argv.slice(2);
const socket = new WebSocket(url);
socket.on('open', () => messages.forEach((message, place) => setTimeout(() => socket.send(message), 500 * place)));
socket.on('message', (text) => console.log(`${text}`));
socket.on('error', (error) => console.log(`${error}`));
socket.on('close', (status, reason) => console.log(`closed ${status} ${reason}`));
setTimeout(process.exit, 1000 * seconds);
