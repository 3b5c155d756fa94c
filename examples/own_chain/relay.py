"""The network between the operators: it delays all that they send each other, and can be split. It needs no root."""

import asyncio
import contextlib
import json
import threading

from chain import Json

HOST = "127.0.0.1"
DELAY_SECONDS = 0.05
LONGEST_LINE = 1 << 30


class Relay:
    """Stands at each operator's listed ports, and passes on to those that it listens on."""

    def __init__(self, operators: list[Json]) -> None:
        self.operators = operators
        self.cut_off: set[int] = set()
        self.ends: dict[int, asyncio.DatagramTransport] = {}  # By the port that a node listens on.
        self.loop = asyncio.new_event_loop()
        self.loop.run_until_complete(self.listen())
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def connects(self, one: int, other: int) -> bool:
        return (one in self.cut_off) == (other in self.cut_off)

    async def listen(self) -> None:
        for number in range(len(self.operators)):
            await self.stand_for(number)

    async def stand_for(self, number: int) -> None:
        relay, operator = self, self.operators[number]
        senders = {it["node_listens"]: sender for sender, it in enumerate(self.operators)}

        class Datagrams(asyncio.DatagramProtocol):
            def datagram_received(self, data: bytes, source: tuple[str, int]) -> None:
                if source[1] in relay.ends and relay.connects(senders[source[1]], number):
                    send = relay.ends[source[1]].sendto
                    relay.loop.call_later(DELAY_SECONDS, send, data, (HOST, operator["node_listens"]))

        async def exchange(request: asyncio.StreamReader, reply: asyncio.StreamWriter) -> None:
            with contextlib.closing(reply), contextlib.suppress(OSError, ValueError):
                line = await request.readline()
                if self.connects(json.loads(line)["from"], number):
                    await asyncio.sleep(DELAY_SECONDS)
                    port = operator["client_listens"]
                    answers, asking = await asyncio.open_connection(HOST, port, limit=LONGEST_LINE)
                    with contextlib.closing(asking):
                        asking.write(line)
                        answer = await answers.readline()
                    await asyncio.sleep(DELAY_SECONDS)
                    reply.write(answer)

        end, _ = await self.loop.create_datagram_endpoint(Datagrams, (HOST, operator["node_address"]))
        self.ends[operator["node_listens"]] = end
        await asyncio.start_server(exchange, HOST, operator["client_address"], limit=LONGEST_LINE)
