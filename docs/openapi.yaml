openapi: 3.1.0
info:
  title: Sealcast node API
  version: 0.1.0
  license: {name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0}
  description: |
    Paths under `/eth` are the Beacon API's, for Electra, Fulu and Gloas. Paths under `/sealcast` follow its conventions: integers
    are decimal strings, bytes are `0x` hex, and a bitlist is the hex of its SSZ encoding, with one bit for each
    position in the committee. A list in a query may be written `id=1,2` or `id=1&id=2`. Under `/sealcast`, an unknown field in a
    body, or an unknown parameter where an operation has a query, gets a 400 that names it.

    Where `application/octet-stream` is listed, SSZ is chosen by `Content-Type` for a request and by `Accept` for a
    reply. An SSZ container has its fields in the order given here.

    **Writing.** Operations marked with a token need one if the node has `--api-token-file`. Without that file they
    are open on loopback (but not to web pages), and closed on any other address. The API speaks plain HTTP unless
    the node has a certificate. Give it one before a token crosses a network that you do not trust.

    **Beside a beacon chain** the node itself answers only `genesis`, `committees`, `fork_schedule`, `attestation_data`,
    `pool/attestations`, `aggregate_attestation` and all under `/eth/v1/node` but `peer_count`. Every other path under `beacon`, `builder`,
    `config`, `events` and `validator` goes to its beacon node, as does `/eth/v2/debug/beacon/states/head`, and needs the right to write. If that is slow or fails on `duties/attester`,
    the node answers from its own committees, and to `liveness` it adds the votes that it has counted, also before a restart.
    If it has votes of that epoch whose committees it no longer has, or a stop cut that validator's slot short, an answer that would hold a `false` is a 503.

    A signer's Remote Signing API, for blocks, has a port of its own and is described in `signing-api.yaml`.

    **Limits.** A body may have 16 MiB where a token is marked and 4 MiB elsewhere, and must arrive within 10 s.
    Each request is judged by its own headers. Of the connections that have shown the right to write, 512 stay open, until
    they have been idle for two minutes, and 512 more end with their reply. When all are taken, a newcomer closes the oldest of the
    latter that only reads, is no signer's and has had 250 ms. Others get 512 too, and beyond that the oldest is closed, first of an
    address that has many. Both figures are lower if the node may open under 4,096 files.
    Without TLS, up to 4,096 more may wait before they send anything, if they come from this machine or from where the token has come.
    A request with over 16 KiB of address and headers ends its connection, and gets a 503 while 64 such are open.
    Long replies that are not yet read share a few megabytes for each kind of caller. When those are full, a client that has read nothing for 2 s
    is cut off, and a request waits for room. It gets a 503 after a minute of that, or after 3 s if it needs the right to write.
    Among writers, duties, homes, liveness and look-ups of up to 32,768 named validators never wait behind other reads, unless their body is over 512 KiB.
    Among those, questions of different sizes take turns. Duties of an epoch before the last wait with the other reads.
    A signer sends `Sealcast-Signer: true` with the right to write, and then shares no turn, stream or room with any other client.
    Writers get 64 event streams of `head`, `split` and `shared_keys`, and 64 of any topic. All others share 64 more. When these are taken,
    a newcomer closes one of an address that has more than its own. A list for `homes` or `liveness` may have 524,288 items.
    All who may not write get a twentieth of a core together, and the address that has used least goes first.
    Off loopback, their addresses also take turns for an eighth of `uplink_mbit_s`, and their large replies may fill 16 MiB. Then one that is larger than a newcomer's, or has not been read for 10 s,
    or is of an address that holds more, is cut off. A 503 says that there is no such reply, and a 403 that the one asked for is over 16 MiB, or would list over 65,536 duties.
    So a validator's client should send the token when it reads too. After a 503, sending again is always safe.
servers:
  - url: http://127.0.0.1:5052
tags:
  - name: Votes
  - name: Aggregates
  - name: Duties
  - name: Signer
    description: Off (403) unless the node has `--signer-endpoints`. A 404 says that it has no keys.
  - name: Stock clients
    description: What else a validator client asks for.
  - name: Watching
  - name: Chain
    description: Only on a network with an external feed, and only with the token of `--chain-token-file`.

paths:
  /eth/v2/beacon/pool/attestations:
    post:
      tags: [Votes]
      summary: Submit single votes
      description: |
        Beside a beacon chain the list goes to the beacon nodes too, whatever this node makes of it; with `--no-hand-over`,
        as a rule only once aggregates are due, or if no peer takes it. If none takes it whole,
        every item that this node has not refused fails with `not_handed_over`, although it is counted here. That is not so
        if a beacon node has found fault only with items that this node refuses too. If a beacon node took an item that this
        node refuses, such as a vote after its slot, the item's message says so.
      security: &write [{bearer: []}, {basic: []}]
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/SingleAttestation"}}}
          application/octet-stream: {}
      responses: &submitted
        "200":
          description: |
            Every vote is counted under its value, now or from before. A repeat is not checked again. Each is also
            synced in `data_dir`, so that a node which starts again within the slot still spreads it, or else a roster peer has it.
            If neither happens within 10 s, or the disk has failed and the slot ends, the item fails with `not_saved`, although it
            is counted and spread. After one-third slot the reply also waits until a peer has the vote, if any answers.
            A node that is stopping answers 503, and first hands on what it has confirmed.
        "400": &listed
          description: The body is malformed, or the items in `failures` were refused. All others were taken.
          content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        default: &error {$ref: "#/components/responses/Error"}
  /sealcast/v1/batches:
    post:
      tags: [Votes]
      summary: Submit sealed batches (EIP-8243)
      description: A batch has two members or more, the batcher among them, and all have one home.
      security: *write
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/BatchAttestation"}}}
          application/octet-stream: {}
      responses: *submitted
  /sealcast/v1/memberships:
    post:
      tags: [Votes]
      summary: Announce batches' memberships ahead of their votes
      description: Optional. Seals are then checked early, and only the vote is left to check when the batch comes.
      security: *write
      requestBody:
        required: true
        content:
          application/json: {schema: {type: array, items: {$ref: "#/components/schemas/BatchMembership"}}}
          application/octet-stream: {}
      responses:
        "200": {description: They are well formed. A false signature shows when its batch is submitted.}
        "400": *listed
        default: *error

  /sealcast/v1/aggregates/{slot}:
    get:
      tags: [Aggregates]
      summary: A slot's best aggregates, one for each committee and value
      description: |
        They only grow, and do not change once the slot has ended. The last 64 slots are kept, across a restart too, and within one life two epochs if that is more; an older or a later one is a 404.
        A 503 says that this node does not know, so ask another. The two endpoints below give it in the same cases:
        - The slot is running, and the node is catching up from a start in it, or from standing still past one-third slot.
          If it began 2 s before two-thirds slot and ran at that moment, it answers from then on, with peers or none.
        - The slot has ended, and the node began later than that, or stood still across two-thirds slot and did not catch up.
          A node that began later does answer if it had confirmed or served votes of that slot, has them back, and has caught up.
        - It is past two-thirds slot, and the node's chain has given it no value for the slot, or gave the first in the slot's last eighth.
        - It is past two-thirds slot, and the node got its first value after that, and under an eighth of a slot ago.
        - It is past two-thirds slot, and the node holds none of the votes asked for, and has not witnessed the slot. That error has `"witnessed": false`.
        - The slot ended before the node's last start, and a reorg has changed its committees, or they have yet to be read.
      parameters:
        - &slot {name: slot, in: path, required: true, schema: &uint {$ref: "#/components/schemas/Uint"}}
        - {name: for_blocks, in: query, description: "If true, a slot whose committees a reorg has changed is a 404.", schema: {type: boolean}}
      responses:
        "200":
          description: In order of committee.
          headers: &witnessed
            Sealcast-Witnessed:
              description: If false, more may have voted than this node could learn, as when it is cut off or a peer has votes that it lacks, so ask another too. Just after a slot's end the reply waits for the peers' word, for a second at most. Of an ended slot it is `witnessed` of `/sealcast/v1/slots`.
              schema: {type: boolean}
            Sealcast-Last-Heard:
              description: When the node last heard a roster peer, in Unix milliseconds by its clock. A node that has heard none since its start leaves it out.
              schema: {type: integer}
          content:
            application/json:
              schema:
                type: object
                required: [witnessed, committees, data]
                properties:
                  witnessed: {type: boolean, description: The same as the header.}
                  committees:
                    description: All of the slot's, with votes or none. Null if the node lacks the slot's epoch, or a reorg may have changed them.
                    type: [array, "null"]
                    items:
                      type: object
                      required: [committee_index, size, stake]
                      properties:
                        committee_index: *uint
                        size: *uint
                        stake:
                          description: That of all its members. Beside a beacon chain it is null until the slot's balances have been read for a quorum, a certificate or a validator set.
                          oneOf: [*uint, {type: "null"}]
                  data: {type: array, items: {$ref: "#/components/schemas/CommitteeAggregate"}}
                  overlapping:
                    description: Only after a restart, and rarely then. Each overlaps in part the entry of `data` for its committee and value, which was served before and stays. SSZ has only `data`.
                    type: array
                    items: {$ref: "#/components/schemas/CommitteeAggregate"}
            application/octet-stream: {}
        default: *error
  /sealcast/v1/attestations/{slot}:
    get:
      tags: [Aggregates]
      summary: The same, packed as Electra's on-chain attestations
      description: A 404 also says that a reorg has changed the slot's committees, so that no block could hold them. Beside a beacon chain, a slot that ended before the node's last start gets a 503 unless it is of this epoch or the last, and so does one whose committees a reorg has put in doubt until they are read again.
      parameters: [*slot]
      responses:
        "200":
          description: One for each value and one for each `overlapping` aggregate, that with the most votes first.
          headers: *witnessed
          content:
            application/json:
              schema:
                type: object
                required: [version, data]
                properties:
                  version: &fork {type: string, description: "`electra`, `fulu`, `gloas`, or a later fork of the chain."}
                  data: {type: array, items: {$ref: "#/components/schemas/Attestation"}}
            application/octet-stream: {}
        default: *error
  /eth/v2/validator/aggregate_attestation:
    get:
      tags: [Aggregates]
      summary: The best aggregate of one committee and value
      description: Beside a beacon chain, one who may write is given an aggregate that holds every vote of the beacon node's.
      parameters:
        - {name: slot, in: query, required: true, schema: *uint}
        - {name: committee_index, in: query, required: true, schema: *uint}
        - {name: attestation_data_root, in: query, required: true, schema: &root {$ref: "#/components/schemas/Root"}}
      responses:
        "200":
          description: The aggregate. While no such vote is counted, the reply is a 404, which has the header too.
          headers: *witnessed
          content:
            application/json:
              schema:
                type: object
                required: [version, data]
                properties: {version: *fork, data: {$ref: "#/components/schemas/Attestation"}}
            application/octet-stream: {}
        default: *error
  /sealcast/v1/certificates/{slot}:
    get:
      tags: [Aggregates]
      summary: For each value, one signature across committees, with its signers and their stake
      description: |
        `certificates.md` gives the SSZ, and how to check one. A 404 or a 503 is as for `attestations/{slot}`, but a quorum that the node
        holds is given even while it catches up. A 503 can also say that the node does not have the slot's stakes.
      parameters:
        - *slot
        - name: proofs
          in: query
          description: If true, each has a `proof`. Off loopback, proofs that list over 32,768 validators in all need the token, and are else a 403.
          schema: {type: boolean}
        - &threshold
          name: threshold
          in: query
          description: The share of the stake that makes a quorum, as N/D. It is over 0, and 1 at most.
          schema: {type: string, pattern: "^[0-9]+/[0-9]+$", default: 2/3}
      responses:
        "200":
          description: That with the most stake first.
          headers: *witnessed
          content:
            application/json:
              schema:
                type: object
                required: [witnessed, data]
                properties:
                  witnessed: {type: boolean, description: The same as the header.}
                  data: {type: array, items: {$ref: "#/components/schemas/Certificate"}}
            application/octet-stream: {}
        default: *error
  /sealcast/v1/validator_sets/{slot}:
    get:
      tags: [Aggregates]
      summary: The root that a slot's certificates are checked against
      description: Up to two epochs ahead, as far as the chain has decided. Beside a beacon chain, for the current epoch and the previous one. Further ahead it is a 400, and else a 503.
      parameters: [*slot]
      responses:
        "200":
          description: It also says how many validators have a duty in the slot, and their stake.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [slot, root, set_root, validators, total_stake]
                    properties:
                      slot: *uint
                      root: *root
                      set_root:
                        description: The same for every slot with these validators and stakes, under one fork. Null where an epoch has several slots.
                        oneOf: [*root, {type: "null"}]
                      validators: *uint
                      total_stake: *uint
        default: *error
  /sealcast/v1/events:
    get:
      tags: [Aggregates]
      summary: Server-sent events
      description: |
        `aggregate` and `progress` first give the current slot as it stands, and then each committee that grows. A
        slow client gets fewer events, never stale ones, so the last for a committee and value is the best. A
        client that falls more than 64 slots behind has its stream ended. No `aggregate` is sent while `aggregates/{slot}`
        would give a 503, so a slot that the node misses a part of may end on less than its peers hold.
        Both have `witnessed`, which is what `Sealcast-Witnessed` says at that moment. If a slot ends unwitnessed and is
        still served, each `aggregate` that said `true` is sent again with `false`.
        `quorum` comes once in a slot, as soon as one value has two thirds of the stake that has a duty in it, or the `threshold`. Its `id` is the slot.
        The stream ends with a comment at slots whose votes the node holds and can no longer weigh.
        `split` asks a signer to submit these votes from its batches again, as singles. `shared_keys` names
        validators of a batch sent here that are proven to be in another signer too. That risks slashing; until it
        is mended, their signer should batch them apart from its other keys, so that the batches stop overlapping.
      parameters:
        - name: topics
          in: query
          schema: {type: array, default: [aggregate], items: {enum: [aggregate, quorum, progress, split, shared_keys, head]}}
        - *threshold
        - name: Last-Event-ID
          in: header
          description: The last `id` that any node has sent you. `quorum` goes on from the slot after it, and without it from the running slot.
          schema: *uint
      responses:
        "200":
          description: The stream. `x-events` gives the data of each event.
          content: {text/event-stream: {}}
          x-events:
            aggregate: {$ref: "#/components/schemas/AggregateEvent"}
            quorum: {$ref: "#/components/schemas/Quorum"}
            progress: {$ref: "#/components/schemas/Progress"}
            split: {$ref: "#/components/schemas/Split"}
            shared_keys: {$ref: "#/components/schemas/SharedKeys"}
            head: {$ref: "#/components/schemas/Head"}
        default: *error

  /eth/v1/beacon/genesis:
    get:
      tags: [Duties]
      summary: When the chain began, and what its signing domains are made of
      responses:
        "200":
          description: The fork version is signed under until the first fork of `fork_schedule`.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [genesis_time, genesis_validators_root, genesis_fork_version]
                    properties:
                      genesis_time: *uint
                      genesis_validators_root: *root
                      genesis_fork_version: &hex {$ref: "#/components/schemas/Hex"}
        default: *error
  /eth/v1/validator/duties/attester/{epoch}:
    post:
      tags: [Duties]
      summary: Where and when these validators vote
      description: Up to two epochs ahead, as far as the chain has decided. Validators with no duty are left out.
      parameters: [&epoch {name: epoch, in: path, required: true, schema: *uint}]
      requestBody:
        required: true
        content:
          application/json: {schema: &uints {type: array, items: *uint}}
          application/octet-stream: {}
      responses:
        "200":
          description: The `dependent_root` is the epoch's shuffling seed. Once a chain of your own has corrected the node, it is a hash of that and any changes so far. There the header `Sealcast-Dependent-Root` always has that hash.
          content:
            application/json:
              schema:
                type: object
                required: [dependent_root, execution_optimistic, data]
                properties:
                  dependent_root: *root
                  execution_optimistic: {const: false}
                  data: {type: array, items: {$ref: "#/components/schemas/Duty"}}
        default: *error
  /eth/v1/validator/attestation_data:
    get:
      tags: [Duties]
      summary: The value to vote for
      parameters:
        - {name: slot, in: query, required: true, schema: *uint}
        - {name: committee_index, in: query, description: Makes no difference since Electra., schema: *uint}
      responses:
        "200":
          description: The chain's preferred value. While it has none, the reply is a 503.
          headers:
            Sealcast-Dependent-Root:
              description: Beside a beacon chain, the `dependent_root` of the duties that go with this value. On a chain of your own, their header of this name. If yours came with another, fetch them again before you vote.
              schema: {type: string}
            Sealcast-Old-Block:
              description: Beside a beacon chain, `true` if the value's block is of an earlier slot. Another node may have a later one.
              schema: {type: string}
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties: {data: &value {$ref: "#/components/schemas/AttestationData"}}
            application/octet-stream: {}
        default: *error
  /eth/v1/beacon/states/head/committees:
    get:
      tags: [Duties]
      summary: Committees' members, in bitlist order
      description: A slot whose aggregates are kept is listed with the committees that those are of, even if a reorg has since changed the chain's. While a reorg's committees are unread, a slot that has neither ended nor counted a vote gets a 503.
      parameters:
        - {name: epoch, in: query, description: "By default that of `slot`, or the current one.", schema: *uint}
        - {name: slot, in: query, schema: *uint}
        - {name: index, in: query, schema: *uint}
      responses:
        "200":
          description: The committees that match.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: {const: false}
                  finalized: {const: false}
                  data:
                    type: array
                    items:
                      type: object
                      required: [index, slot, validators]
                      properties: {index: *uint, slot: *uint, validators: *uints}
        default: *error
  /sealcast/v1/homes:
    get:
      tags: [Duties]
      summary: These validators' homes. Only validators with one home may share a batch
      parameters:
        - {name: id, in: query, required: true, schema: *uints}
        - {name: slot, in: query, description: By default the latest that is prepared., schema: *uint}
      responses: &homes
        "200":
          description: A slot is prepared soon after the middle of the one before. Until then the reply for it is a 503.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      required: [validator_index, home]
                      properties: {validator_index: *uint, home: *uint}
        default: *error
    post:
      tags: [Duties]
      summary: The same, for more validators than a URL holds
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [ids], properties: {ids: *uints, slot: *uint}}}}
      responses: *homes

  /sealcast/v1/credential:
    get:
      tags: [Signer]
      summary: Whether this node needs a credential, by which it proves a validator key while it is off the roster
      security: *write
      parameters:
        - {name: held, in: query, description: "Asks only about this validator's credential, however old, and says that its signer is in touch.", schema: *uint}
      responses:
        "200":
          description: Its Ed25519 public key. It wants one if it has none, or one that is half expired or whose validator is exiting. `key_in_use` is that validator, while roster nodes say that another node has its place. `issued_ms` is the credential's date. `listed` says that the node is on the roster.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data: {type: object, required: [identity, wanted], properties: {identity: {$ref: "#/components/schemas/Root"}, wanted: {type: boolean}, key_in_use: *uint, issued_ms: *uint, listed: {type: boolean}}}
        default: *error
    post:
      tags: [Signer]
      summary: Give this node a credential
      description: Sealcast's signers do this by themselves. `docs/datagrams.md` says what is signed. One that is false, expired or not an active validator's gets a 400. The node keeps it only in memory.
      security: *write
      parameters:
        - {name: idle_issued_ms, in: query, description: "Of an older credential, which the node shows instead once nobody has asked with `held` for a second.", schema: *uint}
        - {name: idle_signature, in: query, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [validator_index, issued_ms, signature], properties: {validator_index: *uint, issued_ms: *uint, signature: {type: string, pattern: "^0x[0-9a-f]{192}$"}}}
      responses:
        "200": {description: "The node shows it from now on, unless another signer's is likelier to keep a place."}
        default: *error
  /sealcast/v1/skipped/{slot}:
    post:
      tags: [Signer]
      summary: Say whose duties a remote signer skips on purpose, after its start or during a watch
      security: *write
      parameters:
        - {name: slot, in: path, required: true, schema: *uint}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, items: *uint}}}
      responses:
        "200": {description: "If the slot is running, the node does not count them as missed."}
        default: *error
  /sealcast/v1/voted/{epoch}:
    post:
      tags: [Signer]
      summary: Which of these keys voted in an epoch that has ended, for a signer that watches for its own elsewhere
      description: A list that is not empty may lack some. It is empty only if the node was in touch in all the epoch's slots and has asked the roster, as for `liveness`. Otherwise the reply is a 503. A node that follows a beacon chain reads its blocks and asks each beacon node's `liveness` too, and gives no empty list until three blocks have followed the keys' duties and each beacon node that could know has answered. A 503 has the header `Sealcast-Blind` if the node has no sign of the keys and only has not seen enough. Any other is a doubt, which another node's empty list does not lift.
      security: *write
      parameters:
        - {name: epoch, in: path, required: true, schema: *uint}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 10000, items: {type: string, pattern: "^0x[0-9a-f]{96}$"}}}}
      responses:
        "200":
          description: Those of the keys that were seen.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {type: array, items: {type: string}}}}
        default: *error
  /sealcast/v1/seen/{epoch}:
    post:
      tags: [Signer]
      summary: What shows that any of these keys was in use in an epoch, for a signer that is being vouched for
      description: The epoch may still be running. The node gives what it has found within 2 s, or 12 s for a beacon chain's epoch before the last, and asks no peer, so an empty list proves nothing about votes that no block holds.
      security: *write
      parameters:
        - {name: epoch, in: path, required: true, schema: *uint}
      requestBody:
        required: true
        content: {application/json: {schema: {type: array, maxItems: 10000, items: {type: string, pattern: "^0x[0-9a-f]{96}$"}}}}
      responses:
        "200":
          description: The keys with each sign. `voted` is a vote in an aggregate or a block. `live` is a beacon node's word, which it also gives for a block or an aggregate. `live_or_included` is the same, but may also mean that a block holds the key's vote of the epoch before.
          content:
            application/json:
              schema:
                type: object
                required: [data, complete]
                properties:
                  complete: {type: boolean, description: False if it could not read all of a beacon chain's blocks that may hold these keys' votes of the epoch.}
                  data:
                    type: array
                    items: {type: object, required: [sign, keys], properties: {sign: {enum: [voted, live, live_or_included]}, keys: {type: array, items: {type: string}}}}
        default: *error
  /sealcast/v1/signer/vote:
    post:
      tags: [Signer]
      summary: Ask the node's signer for votes
      description: It applies all its usual checks, and records each vote before release. Votes for the running slot are also submitted to the node, as singles.
      security: *write
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [validators, data], properties: {validators: *uints, data: *value}}
      responses: &signed
        "200":
          description: For each validator, in order, a signature or the reason why not.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      required: [validator_index]
                      oneOf: [{required: [signature]}, {required: [reason, message]}]
                      properties:
                        validator_index: *uint
                        signature: &signature {$ref: "#/components/schemas/Signature"}
                        reason: {type: string, examples: [double_vote, double_seal, barred, unknown_validator]}
                        message: {type: string}
        default: *error
  /sealcast/v1/signer/seal:
    post:
      tags: [Signer]
      summary: Ask the node's signer for seals
      security: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [validators, slot, committee_index, batcher]
              properties: {validators: *uints, slot: *uint, committee_index: *uint, batcher: *uint}
      responses: *signed

  /eth/v1/config/spec:
    get:
      tags: [Stock clients]
      summary: The constants that this node acts on, and Ethereum's for blocks, which some clients insist on
      responses: &strings
        "200":
          description: Names and values, as in the Beacon API.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  execution_optimistic: {const: false}
                  finalized: {const: false}
                  data: {type: object, additionalProperties: {type: string}}
        default: *error
  /eth/v1/beacon/states/head/fork:
    get: {tags: [Stock clients], summary: The current fork, responses: *strings}
  /eth/v1/config/deposit_contract:
    get: {tags: [Stock clients], summary: "Zeros, as there is no contract", responses: *strings}
  /eth/v1/beacon/blocks/head/root:
    get: {tags: [Stock clients], summary: The block of the latest value to vote for, responses: *strings}
  /eth/v1/config/fork_schedule:
    get:
      tags: [Stock clients]
      summary: Genesis, and each fork after it
      description: Beside a beacon chain, a 503 until a synced beacon node has told of them.
      responses:
        "200":
          description: In order.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items:
                      type: object
                      required: [previous_version, current_version, epoch]
                      properties: {previous_version: *hex, current_version: *hex, epoch: *uint}
        default: *error
  /eth/v1/validator/liveness/{epoch}:
    post:
      tags: [Stock clients]
      summary: Whether this node has counted a vote of each validator in the epoch
      description: |
        Of a slot that has ended, it says `false` only if it was in touch throughout: it ran from the slot's start, never stood still
        from one-third slot on, had a head and the chain's committees, and kept hearing roster peers (unless the roster has no other node). Over two thirds
        of the roster must have been in reach until after the end, and over half of the row of the validator's operator. Of the running slot it says
        so only if that held of the slot before, and while it is ready and hears its peers. Otherwise the answer is 503, as it is
        if the node no longer keeps the slot, or if its peers' clocks show that its own is behind. It is 503 too if a peer has shown more votes
        than it got, while a roster node runs with another network file, release or committees, and for a validator of whom a peer sent a vote
        that it could not count. After a vote for an unknown head it stays 503 for 8 epochs (64 slots at least), or until a vote of that validator
        is counted. Beside a beacon chain the
        request goes to all beacon nodes, and there is no `false` while one that may know has not answered,
        or if all have been away since the validator's duty and fewer than three blocks have followed it.
        The node itself never says `false`. If votes are not handed over, it passes on the beacon node's
        `false` only where these rules would let it say so too.

        Before any `false` it asks the roster whose votes entered there in the epoch's ended slots, which can take two seconds. It is
        503 for a validator that a node names. Once the slot of the validator's duty has ended, it is 503 too until
        its present and former operators and over two thirds of the roster have answered. Unless votes are handed over
        to a beacon chain, they must also have run since that slot began, or if the epoch has ended, since that began.
        Every other roster node must then have answered too, or on a roster of over 100, every one that was lately heard.

        If any of the validators is live, the answer is 200 all the same, and leaves out those of whom the node cannot tell.
      parameters: [*epoch]
      requestBody:
        required: true
        content:
          application/json: {schema: *uints}
          application/octet-stream: {}
      responses:
        "200":
          description: In the order asked.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: array
                    items: {type: object, required: [index, is_live], properties: {index: *uint, is_live: {type: boolean}}}
        default: *error
  /eth/v1/node/version:
    get: {tags: [Stock clients], summary: The software's version, responses: *strings}
  /eth/v2/node/version:
    get:
      tags: [Stock clients]
      summary: The same, in parts
      responses:
        "200":
          description: It is Sealcast's own beside a beacon chain too.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [beacon_node]
                    properties:
                      beacon_node: {type: object, required: [code, name, version, commit], additionalProperties: {type: string}}
        default: *error
  /eth/v1/node/peer_count:
    get:
      tags: [Stock clients]
      summary: How many roster nodes this one has heard from lately, as `connected`
      description: Beside a beacon chain it is the beacon node's answer, and needs the right to write.
      responses: *strings
  /eth/v1/beacon/states/head/validators:
    get:
      tags: [Stock clients]
      summary: Validators, by index or public key
      description: At most 65,536 at once. Every balance reads 32 ETH, whatever the validator's stake.
      parameters:
        - {name: id, in: query, schema: &texts {type: array, items: {type: string}}}
        - {name: status, in: query, schema: *texts}
      responses: &validators
        "200":
          description: Unknown validators are left out.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: {const: false}
                  finalized: {const: false}
                  data: {type: array, items: {$ref: "#/components/schemas/Validator"}}
        default: *error
    post:
      tags: [Stock clients]
      summary: The same, for more validators than a URL holds
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {ids: *texts, statuses: *texts}}}}
      responses: *validators
  /eth/v1/beacon/states/head/validators/{id}:
    get:
      tags: [Stock clients]
      summary: One validator, by index or public key
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: A 404 says that there is none.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, finalized, data]
                properties:
                  execution_optimistic: {const: false}
                  finalized: {const: false}
                  data: {$ref: "#/components/schemas/Validator"}
        default: *error
  /eth/v1/node/peers:
    get:
      tags: [Stock clients]
      summary: The roster nodes that this one has heard from lately
      parameters: [{name: state, in: query, schema: *texts}, {name: direction, in: query, schema: *texts}]
      responses:
        "200":
          description: There are no connections, and all are listed as `outbound`.
          content:
            application/json:
              schema:
                type: object
                required: [data, meta]
                properties:
                  meta: {type: object, required: [count], properties: {count: {type: integer}}}
                  data:
                    type: array
                    items:
                      type: object
                      required: [peer_id, enr, last_seen_p2p_address, state, direction]
                      properties:
                        peer_id: {type: string}
                        enr: {type: "null"}
                        last_seen_p2p_address: {type: string}
                        state: {const: connected}
                        direction: {const: outbound}
        default: *error
  /sealcast/v1/beacon:
    get:
      tags: [Watching]
      summary: The beacon nodes in order of preference, and the forks that the node has learnt
      description: A 404 says that the network does not follow a beacon chain.
      security: *write
      responses:
        "200":
          description: The first that is usable is followed. Here an epoch is a JSON number.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [nodes, forks]
                    properties:
                      nodes:
                        type: array
                        items: {type: object, required: [url, usable], properties: {url: {type: string}, usable: {type: boolean}}}
                      forks:
                        type: array
                        items:
                          type: object
                          required: [name, epoch, version]
                          properties:
                            name: {type: string}
                            epoch: {type: integer}
                            version: *hex
                            deadlines:
                              description: In basis points of the slot. Left out if they are one third and two thirds.
                              type: object
                              required: [attestation_due_bps, aggregate_due_bps]
                              properties: {attestation_due_bps: {type: integer}, aggregate_due_bps: {type: integer}}
        default: *error
  /sealcast/v1/beacon/outstanding:
    post:
      tags: [Signer]
      summary: Which of a signer's votes the beacon chain may lack
      description: A remote signer asks in each slot, and posts those that are due as singles. The node reads the blocks after their slot if it must. A 503 says that it cannot trace the value's branch yet, and a 404 that the network does not follow a beacon chain.
      security: *write
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [data, validators]
              properties:
                data: {$ref: "#/components/schemas/AttestationData"}
                validators: {type: array, maxItems: 65536, items: *uint}
                dependent_root: {oneOf: [*root, {type: "null"}], description: "That of the duties by which the votes will be seated. By default it is the node's."}
      responses:
        "200":
          description: What the node knows of those validators' votes for `data`.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [fits, lacking, is_due, is_settled]
                    properties:
                      fits: {type: boolean, description: "False if the value's branch has other committees than those of `dependent_root`, or no beacon node knows its target."}
                      lacking: {type: array, items: *uint, description: "Those that the chain is not known to have, and that the node is not offering it."}
                      is_due: {type: boolean, description: "Whether they fit, and the next block has left those out or is overdue."}
                      is_settled: {type: boolean, description: "Whether each is in a block, or a beacon node has taken it, alone or in an aggregate."}
        default: *error
  /eth/v1/events:
    get:
      tags: [Stock clients]
      summary: One `head` or `head_v2` event a slot, from a twentieth of the slot on
      description: The other topics are taken, and never have an event.
      parameters:
        - name: topics
          in: query
          required: true
          schema:
            type: array
            items:
              enum: [head, head_v2, block, block_gossip, chain_reorg, finalized_checkpoint, attester_slashing, proposer_slashing,
                     execution_payload, execution_payload_available, execution_payload_gossip]
      responses:
        "200":
          description: The stream.
          content: {text/event-stream: {}}
          x-events:
            head: {$ref: "#/components/schemas/Head"}
            head_v2: {$ref: "#/components/schemas/HeadV2"}
        default: *error
  /eth/v1/node/syncing:
    get:
      tags: [Stock clients]
      summary: Whether a vote that is cast here would get nowhere
      description: "`is_syncing` is false while the node has a chain to vote on, and either hands votes to a beacon node, or has heard a roster peer within three slots, or is the whole roster. It need not have caught up."
      responses:
        "200":
          description: The `sync_distance` is how far the chain feed is behind the clock, or the followed beacon node's own if that is more. The `head_slot` is the chain's present slot, or 0 if the node is not sure of that.
          headers:
            Sealcast-Rough-Slot:
              description: While its beacon nodes have only answered slowly, and so it is not sure, a slot that has begun and how many later ones may have, as in `41+1`.
              schema: {type: string}
            Sealcast-Time-Bounds:
              description: A time that the chain has reached and the latest that its feed takes it to be, in milliseconds since the Unix epoch, as in `9950-10120`. It is `none` until the feed has spoken. A remote signer keeps to them, and refuses a node that leaves this header out.
              required: true
              schema: {type: string}
            Sealcast-Peers-Time:
              description: The time that most of the roster peers which answered may have reached, in the same unit. It is `asking` until they have had half a second to answer, and `none` if the node is the whole roster. If none has answered, it is the time that the node was told earlier in this boot of its machine, or else `silent`, and keystores then sign nothing new. A remote signer needs this header too.
              required: true
              schema: {type: string}
            Sealcast-Peers-Limit:
              description: A time that most of those answers do not pass, who backs it, and the answers' median age in milliseconds, as in `10020 firm 950`. The backing is `few` if under half of the peers gave that time, `firm` if half and at least two answered promptly, and else `weak`. A time from earlier in this boot has no age. It is `none` if the header above has no time. A remote signer signs no slot that begins over 250 ms later.
              schema: {type: string}
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [head_slot, sync_distance, is_syncing, is_optimistic, el_offline]
                    properties:
                      head_slot: *uint
                      sync_distance: *uint
                      is_syncing: {type: boolean}
                      is_optimistic: {const: false}
                      el_offline: {type: boolean, description: The followed beacon node's word.}
        default: *error
  /eth/v2/validator/aggregate_and_proofs:
    post:
      tags: [Stock clients]
      summary: Succeeds only for aggregates whose votes are all counted already
      description: An aggregate is an unsealed bundle, so it is never counted and its signatures are not checked. One with a vote that this node does not hold fails with `not_held`.
      requestBody: &ignored {required: true, content: {application/json: {schema: {type: array}}}}
      responses: &acknowledged {"200": {description: What was asked for holds already.}, default: *error}
  /eth/v1/validator/beacon_committee_subscriptions:
    post:
      tags: [Stock clients]
      summary: Acknowledged; every node has every committee anyway
      requestBody: *ignored
      responses: *acknowledged
  /eth/v1/validator/prepare_beacon_proposer:
    post: {tags: [Stock clients], summary: Acknowledged; there are no blocks here, requestBody: *ignored, responses: *acknowledged}
  /eth/v1/validator/duties/proposer/{epoch}:
    get:
      tags: [Stock clients]
      summary: Nobody proposes here
      parameters: [*epoch]
      responses: &none
        "200":
          description: No duties.
          content:
            application/json:
              schema:
                type: object
                required: [execution_optimistic, data]
                properties: {dependent_root: *root, execution_optimistic: {const: false}, data: {const: []}}
        default: *error
  /eth/v2/validator/duties/proposer/{epoch}:
    get: {tags: [Stock clients], summary: The same, parameters: [*epoch], responses: *none}
  /eth/v1/validator/duties/ptc/{epoch}:
    post: {tags: [Stock clients], summary: Nobody votes on a payload here, parameters: [*epoch], responses: *none}
  /eth/v1/validator/duties/sync/{epoch}:
    post: {tags: [Stock clients], summary: There are no sync committees here, parameters: [*epoch], responses: *none}

  /eth/v1/node/health:
    get:
      tags: [Watching]
      summary: Whether the node is ready
      description: A 503 says that no validator can vote here, because no beacon node is usable, the chain has gone silent, or the node is stopping. A reorg's committees that have been unread for a slot make it a 503 too, or a 206 if votes are handed over, since a client's then still reach the beacon node.
      parameters: [{name: syncing_status, in: query, description: A status to give in place of 206., schema: *uint}]
      responses:
        "200":
          description: >-
            Ready: it has been in touch with a roster peer since a slot began, or else has asked the roster (32 nodes of it, if it is not on it) and caught up with what they showed.
            That says nothing of peers that it cannot reach, or that keep votes back, so a node on either side of a partition is ready.
            `Sealcast-Witnessed` is false if it has reason to think that votes pass it by, as when it reached no more than two thirds of the roster in the last slot.
            As `handing over`, it has not caught up with its peers, but gives every vote to a usable beacon node.
            As `not signing`, it is one of those and takes other signers' votes, but no key of its own signer can vote, and that waits for the chain, the operator, or its keystores to open.
          headers: *witnessed
          content:
            application/json:
              schema:
                oneOf:
                  - enum: [{state: ready}, {state: handing over}]
                  - type: object
                    required: [state, reason, message]
                    properties:
                      state: {const: not signing}
                      reason: {enum: [needs_vouch, time_unconfirmed, ahead_of_peers, barred_for_long, chain_behind, disk, shared_record, left, withheld, opening_keystores]}
                      message: {type: string}
        "206":
          description: Catching up with its peers, after a start or after standing still; or no roster peer has answered it for a second, or been heard while a slot's votes spread.
          content: {application/json: {schema: {const: {state: catching up}}}}
        default: *error
  /sealcast/v1/status:
    get:
      tags: [Watching]
      summary: What the live page draws
      parameters:
        - {name: quorum, in: query, description: Whether to weigh the votes too., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: Unlike elsewhere, integers are JSON numbers.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {$ref: "#/components/schemas/Status"}}}
        default: *error
  /sealcast/v1/votes/{slot}:
    get:
      tags: [Watching]
      summary: Did these validators' votes arrive, and if not, why?
      description: For the running slot and the last 64; fewer on a node with over 4,000 votes a slot. A node off the roster whose API is off loopback answers 403 without the token.
      parameters:
        - {name: slot, in: path, required: true, schema: *uint}
        - {name: id, in: query, required: true, description: "Up to 1,000 indices or public keys, with commas between.", schema: {type: string}}
      responses:
        "200":
          description: An answer for each, in order. Integers are JSON numbers, here and in the next four.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {type: array, items: {$ref: "#/components/schemas/VoteAnswer"}}}}
        default: *error
  /sealcast/v1/validators:
    get:
      tags: [Watching]
      summary: The validators of this node's signer, API clients and roster entry, and how their votes fared in the kept slots
      parameters:
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200":
          description: Those with the most failures first. A node off the roster whose API is off loopback gives only the counts without the token.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {$ref: "#/components/schemas/OwnValidators"}}}
        default: *error
  /sealcast/v1/slots:
    get:
      tags: [Watching]
      summary: The kept slots, each as it stood at its end
      parameters:
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Newest first.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {type: array, items: {$ref: "#/components/schemas/RecentSlot"}}}}
        default: *error
  /sealcast/v1/peers:
    get:
      tags: [Watching]
      summary: Each peer's health and round trip
      responses:
        "200":
          description: The peers that this node deals with, or would if they answered.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {type: array, items: {$ref: "#/components/schemas/PeerHealth"}}}}
        default: *error
  /sealcast/v1/node:
    get:
      tags: [Watching]
      summary: What `sealcast doctor` compares between nodes
      responses:
        "200":
          description: This node.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {$ref: "#/components/schemas/About"}}}
        default: *error
  /sealcast/v1/evidence:
    get:
      tags: [Watching]
      summary: Evidence of equivocation
      responses:
        "200":
          description: The latest 1,024 since the node started, oldest first.
          content:
            application/json:
              schema:
                type: object
                required: [data]
                properties: {data: {type: array, items: {$ref: "#/components/schemas/Evidence"}}}
        default: *error
  /metrics:
    get:
      tags: [Watching]
      summary: Prometheus metrics
      responses: {"200": {description: The metrics., content: {application/openmetrics-text: {}}}}
  /:
    get:
      tags: [Watching]
      summary: The live page
      responses: {"200": {description: The page., content: {text/html: {}}}}

  /sealcast/v1/chain:
    get:
      tags: [Chain]
      summary: How far this node has been told
      security: *write
      responses: &told
        "200": &how_far
          description: How many epochs with changes it has, its latest epoch, its latest slot since it started, and a nonce for the next post of a slot.
          content: &told_so_far
            application/json:
              schema:
                type: object
                required: [data]
                properties:
                  data:
                    type: object
                    required: [changes, boot_hash, epoch, missing_epochs, unsaved_epochs, slot, nonce, refused]
                    properties:
                      changes: *uint
                      boot_hash: {description: The hash of its network file and those changes., $ref: "#/components/schemas/Root"}
                      epoch: &latest {oneOf: [*uint, {type: "null"}]}
                      missing_epochs: {description: "Those that it lacks or doubts, from 64 slots back up to `epoch`.", type: array, items: *uint}
                      unsaved_epochs: {description: "Those that it has taken, and that a restart may lose.", type: array, items: *uint}
                      slot: *latest
                      nonce: {type: string}
                      refused:
                        description: The parts of a posted epoch that were left out. The rest took effect.
                        type: array
                        items: {type: object, required: [field, message], properties: {field: {type: string}, message: {type: string}}}
        default: *error
  /sealcast/v1/chain/boot:
    post:
      tags: [Chain]
      summary: Give the hash that a node with --boot checks its boot nodes against
      description: Until it has its files, such a node answers the chain's other calls with 503. One that runs already answers 409 if it has never had this hash.
      security: *write
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [boot_hash], properties: {boot_hash: *root}}}}
      responses:
        "200": *how_far
        "202":
          description: The node is booting, and uses this hash from its next round of boot nodes on, unless its operator gave one.
          content:
            application/json:
              schema: {type: object, required: [data], properties: {data: {type: object, required: [progress], properties: {progress: {type: string}}}}}
        default: *error
  /sealcast/v1/chain/epochs:
    post:
      tags: [Chain]
      summary: Give an epoch's seed, and the changes that take effect at its first slot
      description: |
        It may be sent again. One that differs from what the node has replaces that epoch, and drops all later ones.
        It gets a 409 if `changes_before` does not fit, or if it would drop changes.
      security: *write
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EpochUpdate"}}}
      responses:
        "200": *how_far
        "202": {description: "It has taken effect, and is not on the disk yet. Send it again after a restart.", content: *told_so_far}
        default: *error
  /sealcast/v1/chain/epochs/{epoch}:
    delete:
      tags: [Chain]
      summary: Drop an epoch and all later ones, with their changes
      description: It may be sent again. The chain then gives those epochs anew.
      security: *write
      parameters: [{name: epoch, in: path, required: true, schema: *uint}]
      responses: *told
  /sealcast/v1/chain/slots:
    post:
      tags: [Chain]
      summary: Say which slot is running, and give its values, the preferred one first
      description: A value is 32 bytes of the chain's own, or in Ethereum's form. Read the nonce first, and the slot from your clock after that. A nonce from before the node's last start gets a 409.
      security: *write
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [nonce, slot], properties: {nonce: {type: string}, slot: *uint, values: {type: array, items: {oneOf: [*root, *value]}}}}
      responses: *told

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    basic: {type: http, scheme: basic, description: "Any user name, and the token as the password."}
  responses:
    Error:
      description: The message names the input and the fix.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
  schemas:
    Uint: {type: string, pattern: "^[0-9]+$"}
    Hex: {type: string, pattern: "^0x([0-9a-f]{2})+$"}
    Root: {type: string, pattern: "^0x[0-9a-f]{64}$"}
    PublicKey: {type: string, pattern: "^0x[0-9a-f]{96}$"}
    Signature: {type: string, pattern: "^0x[0-9a-f]{192}$"}
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: integer}
        message: {type: string}
        witnessed: {type: boolean, description: "False in a 503 of a node that holds none of the votes asked for, and cannot say that there are none."}
        failures:
          type: array
          items:
            type: object
            required: [index, reason, message]
            properties:
              index: {type: integer}
              reason:
                enum: [malformed, bad_signature, identity, slot_over, too_early, unknown_value, other_committees, overlap, spans_homes, over_quota, nothing_new, not_handed_over, not_held, not_saved]
              message: {type: string}
              handed_over:
                description: Present if a beacon node has taken the vote all the same.
                const: true
              resend:
                description: |
                  Validators whose votes should be sent again. For `overlap`, those not yet counted, each alone. For
                  `spans_homes`, all the members, by home. Singles are always safe; a batcher must never sign a
                  second membership for one duty, nor a member a second seal.
                type: array
                items: *uints
    Checkpoint:
      type: object
      required: [epoch, root]
      properties: {epoch: *uint, root: *root}
    AttestationData:
      description: A value, in either form.
      oneOf: [{$ref: "#/components/schemas/OwnValue"}, {$ref: "#/components/schemas/EthereumValue"}]
    OwnValue:
      description: 32 bytes of a chain's own. `guides/chain-team.md` gives their SSZ, and what is signed.
      type: object
      required: [slot, value]
      properties: {slot: *uint, value: *root}
    EthereumValue:
      type: object
      required: [slot, index, beacon_block_root, source, target]
      properties:
        slot: *uint
        index: {enum: ["0", "1"], description: "0, but from Gloas on 1 if the payload of an earlier slot's block is present."}
        beacon_block_root: *root
        source: {$ref: "#/components/schemas/Checkpoint"}
        target: {$ref: "#/components/schemas/Checkpoint"}
    SingleAttestation:
      type: object
      required: [committee_index, attester_index, data, signature]
      properties: {committee_index: *uint, attester_index: *uint, data: *value, signature: *signature}
    BatchAttestation:
      type: object
      required: [committee_index, aggregation_bits, data, signature, batcher, batch_seal, batcher_signature]
      properties: &batch
        committee_index: *uint
        aggregation_bits: *hex
        data: *value
        signature: *signature
        batcher: *uint
        batch_seal: *signature
        batcher_signature: *signature
    BatchMembership:
      type: object
      required: [slot, committee_index, aggregation_bits, batcher, batch_seal, batcher_signature]
      properties:
        slot: *uint
        committee_index: *uint
        aggregation_bits: *hex
        batcher: *uint
        batch_seal: *signature
        batcher_signature: *signature
    CommitteeAggregate:
      type: object
      required: [committee_index, aggregation_bits, data, signature]
      properties: {committee_index: *uint, aggregation_bits: *hex, data: *value, signature: *signature}
    AggregateEvent:
      description: A `CommitteeAggregate` with its mark.
      type: object
      required: [committee_index, aggregation_bits, data, signature, witnessed]
      properties: {committee_index: *uint, aggregation_bits: *hex, data: *value, signature: *signature, witnessed: {type: boolean}}
    Quorum:
      type: object
      required: [slot, data, stake, total_stake]
      properties: {slot: *uint, data: *value, stake: *uint, total_stake: *uint}
    Certificate:
      description: Bit `i` of `signers` is validator `i`. Both stakes may need 128 bits.
      type: object
      required: [data, signers, signature, stake, total_stake]
      properties:
        data: *value
        signers: *hex
        signature: *signature
        stake: *uint
        total_stake: *uint
        proof:
          type: object
          required: [domain, aggregate_pubkey, on_duty_root, members, hashes]
          properties:
            domain: *root
            aggregate_pubkey: {$ref: "#/components/schemas/PublicKey"}
            on_duty_root: *root
            members:
              description: The signers, or else the absent.
              type: array
              items:
                type: object
                required: [index, pubkey, stake]
                properties: {index: *uint, pubkey: {$ref: "#/components/schemas/PublicKey"}, stake: *uint}
            hashes: {type: array, items: *root}
    Attestation:
      description: Electra's. `aggregation_bits` has the bits of the committees in `committee_bits`, one after another.
      type: object
      required: [aggregation_bits, data, signature, committee_bits]
      properties: {aggregation_bits: *hex, data: *value, signature: *signature, committee_bits: *hex}
    Duty:
      type: object
      required: [pubkey, validator_index, committee_index, committee_length, committees_at_slot, validator_committee_index, slot]
      properties:
        pubkey: {$ref: "#/components/schemas/PublicKey"}
        validator_index: *uint
        committee_index: *uint
        committee_length: *uint
        committees_at_slot: *uint
        validator_committee_index: *uint
        slot: *uint
    Validator:
      type: object
      required: [index, balance, status, validator]
      properties:
        index: *uint
        balance: *uint
        status: {enum: [pending_queued, active_ongoing, active_exiting, exited_unslashed]}
        validator:
          type: object
          properties:
            pubkey: {$ref: "#/components/schemas/PublicKey"}
            withdrawal_credentials: *root
            effective_balance: *uint
            slashed: {const: false}
            activation_eligibility_epoch: *uint
            activation_epoch: *uint
            exit_epoch: *uint
            withdrawable_epoch: *uint
    Head:
      type: object
      required: [slot, block, state, epoch_transition, previous_duty_dependent_root, current_duty_dependent_root]
      properties:
        slot: *uint
        block: *root
        state: *root
        epoch_transition: {type: boolean}
        previous_duty_dependent_root: *root
        current_duty_dependent_root: *root
        execution_optimistic: {const: false}
    HeadV2:
      type: object
      required: [version, data]
      properties:
        version: *fork
        data:
          type: object
          required: [slot, block, state, payload_status, epoch_transition, current_epoch_dependent_root, next_epoch_dependent_root]
          properties:
            slot: *uint
            block: *root
            state: *root
            payload_status: {enum: [full, empty], description: From Gloas on it follows the `index` of the slot's value.}
            epoch_transition: {type: boolean}
            current_epoch_dependent_root: *root
            next_epoch_dependent_root: *root
            execution_optimistic: {const: false}
    Progress:
      description: "`votes` of the committee's `size` members are counted, the last `at_ms` into the slot."
      type: object
      required: [slot, committee_index, votes, size, at_ms, witnessed]
      properties: {slot: *uint, committee_index: *uint, votes: *uint, size: *uint, at_ms: *uint, witnessed: {type: boolean}}
    Split:
      type: object
      required: [slot, committee_index, validators, data]
      properties: {slot: *uint, committee_index: *uint, validators: *uints, data: *value}
    SharedKeys:
      type: object
      required: [validators]
      properties: {validators: *uints}
    Evidence:
      description: Two verified messages, and the validators that should not have signed both.
      type: object
      required: [kind, validators, first, second]
      properties:
        kind: {enum: [double_vote, double_seal, double_membership]}
        validators: *uints
        first: &signed_votes
          description: The last three fields are there if it is a batch.
          type: object
          required: [committee_index, aggregation_bits, data, signature]
          properties: *batch
        second: *signed_votes
    EpochUpdate:
      type: object
      required: [epoch, seed, changes_before]
      properties:
        epoch: *uint
        seed: *root
        changes_before: {description: How many earlier epochs had changes., $ref: "#/components/schemas/Uint"}
        nodes:
          description: Each replaces the roster's entry with its identity, or is added at the end.
          type: array
          items:
            anyOf:
              - type: object
                required: [enr]
                properties:
                  enr: {type: string, description: What `sealcast network record` prints.}
                  stake: {description: "Its weight in the draw of mergers, beside its validators'; as it was if left out.", $ref: "#/components/schemas/Uint"}
              - type: object
                required: [peer_id, address]
                properties:
                  peer_id: {type: string}
                  address: {type: string, examples: [/ip4/192.0.2.7/udp/9000]}
                  region: {type: string}
                  active: {type: boolean, default: true}
                  reachable: {type: boolean, default: true, description: A node that is not merges nothing.}
                  stake: {description: "The same weight; 0 if left out.", $ref: "#/components/schemas/Uint"}
        deposits:
          description: New validators, numbered in this order.
          type: array
          items:
            type: object
            required: [pubkey, proof_of_possession]
            properties:
              pubkey: {$ref: "#/components/schemas/PublicKey"}
              proof_of_possession: *signature
              operator: &operator {type: [string, "null"], description: The peer id of the node that runs it.}
              stake: {description: What its votes weigh; 1 if it is left out., $ref: "#/components/schemas/Uint"}
        moves:
          type: array
          items: {type: object, required: [validator], properties: {validator: *uint, operator: *operator}}
        homes:
          description: Stated homes, each a line that `sealcast keys state-home` printed.
          type: array
          items: {type: string}
        stakes:
          description: All that each of these validators has from this epoch on.
          type: array
          items: {type: object, required: [validator, stake], properties: {validator: *uint, stake: *uint}}
        exits: *uints
        upgrade:
          description: The version of the wire from this epoch or a later one on. It replaces an upgrade that has not begun.
          type: object
          required: [epoch, wire]
          properties: {epoch: *uint, wire: *uint}
        extensions:
          description: What a later release reads. A node keeps it, and passes over the names that it does not know.
          type: object
          additionalProperties: {type: string}
    Outcome:
      description: docs/guides/watching.md explains each, with its reasons.
      enum: [in_block, delivered, counted, late, pending, unconfirmed, left_out, refused, not_signed, missed, not_seen, no_duty, unknown]
    VoteAnswer:
      type: object
      required: [validator, slot, outcome, reason, message, in_batch, head_ms, sync_ms, submitted_ms, confirmed_ms, confirmed_by, block]
      properties:
        validator: &number {type: integer}
        slot: *number
        outcome: &outcome {$ref: "#/components/schemas/Outcome"}
        reason: &reason {type: string, description: A stable name for programs.}
        message: &message {type: string, description: "The reason for people, with its fix."}
        in_batch: {type: boolean, description: Whether it entered the network at this node in a sealed batch.}
        head_ms: {type: [integer, "null"], description: "When the chain gave this node the vote's value, from the slot's start."}
        sync_ms: {type: [integer, "null"], description: "For a key in the node's signer, its longest wait for the disk in the slot."}
        submitted_ms: {type: [integer, "null"], description: "When it came to this node, from the slot's start."}
        confirmed_ms: {type: [integer, "null"], description: "When a peer showed it, or else acknowledged it."}
        confirmed_by: {type: [integer, "null"], description: That peer's id.}
        block: &block
          description: For an own vote beside a beacon chain. It is `missing` once three later blocks have left it out.
          type: [object, "null"]
          required: [state]
          properties:
            state: {enum: [included, waiting, missing]}
            slot: {type: integer, description: That of the first block that holds it.}
            delay: {type: integer, description: In slots; 1 is the least.}
    OwnValidators:
      type: object
      required: [total, failing, failure, unknown, validators]
      properties:
        total: *number
        failing: {type: integer, description: Those whose latest duty failed.}
        unknown: {type: integer, description: Those of whose latest duty this node cannot tell.}
        failure: &failure
          description: The commonest reason among those that failed.
          type: [object, "null"]
          required: [outcome, reason, message]
          properties: {outcome: *outcome, reason: *reason, message: *message}
        validators:
          type: array
          items:
            type: object
            required: [validator, duties, arrived, failed, latest]
            properties:
              validator: *number
              duties: *number
              arrived: *number
              failed: *number
              latest:
                description: Up to 16, newest first.
                type: array
                items: {type: object, required: [slot, outcome, reason, block], properties: {slot: *number, outcome: *outcome, reason: *reason, block: *block}}
    RecentSlot:
      type: object
      required: [slot, votes, voters, last_vote_ms, peers, witnessed, own_votes, own_votes_arrived, own_votes_late, lateness, own_votes_failed, own_votes_in_blocks, failure, votes_refused]
      properties:
        slot: *number
        votes: {type: integer, description: Validators in its aggregates.}
        voters: {type: integer, description: "Validators with a duty. Beside a beacon chain, only those that the roster names or that voted here."}
        last_vote_ms: &maybe {type: [integer, "null"]}
        peers: {type: integer, description: Roster peers that answered.}
        witnessed: {type: boolean, description: "As in `aggregates`. If not, more may have voted than `votes` says."}
        own_votes: *number
        own_votes_arrived: *number
        own_votes_late: {type: integer, description: Among those that arrived.}
        lateness: {<<: *failure, description: The commonest reason among the late ones.}
        own_votes_failed: *number
        votes_refused: {type: integer, description: "Sent by API clients, refused, and in no aggregate. They may be forged, so they alone make no validator an own one."}
        own_votes_in_blocks: {type: [integer, "null"], description: Null unless a beacon chain's blocks have been read.}
        failure: *failure
    PeerHealth:
      type: object
      required: [node, peer_id, address, region, state, round_trip_ms, shunned]
      properties:
        node: {type: [integer, "null"], description: "Null for a guest, as are the next three."}
        peer_id: &text {type: [string, "null"]}
        address: *text
        region: *text
        state: {enum: [answering, silent, banned]}
        round_trip_ms: {type: [number, "null"]}
        shunned: {type: boolean, description: Whether it is among the `shunned` of `/sealcast/v1/node`.}
    About:
      type: object
      required: [peer_id, node, address, roster_size, network_digest, running_ms, clock_ahead_ms, disagreements, is_member, refusals, trouble, beacon_nodes, cannot_read_blocks, opening_keystores, own_lag_ms, network_lag_ms, shunned, unix_time_ms]
      properties:
        peer_id: {type: string}
        node: *maybe
        address: *text
        roster_size: *number
        network_digest: {$ref: "#/components/schemas/Root"}
        running_ms: *number
        clock_ahead_ms: {type: integer, description: Against its peers'; 0 until enough have told their time.}
        disagreements:
          description: Roster peers that lately had another network file. Only datagrams can tell.
          type: array
          items: {type: object, required: [node, differences], properties: {node: *number, differences: {type: string}}}
        own_lag_ms: {type: integer, description: "What this node's slow signature checks add to a hop, as the last slot ended."}
        network_lag_ms: {type: integer, description: The median of that among the nodes of its row and columns. Its timers allow each hop this much more.}
        shunned: {type: array, items: *number, description: "Roster nodes that seem to have kept votes from it, and that it asks last for a while. This is no proof of a fault."}
        is_member: {type: boolean, description: Whether it is off the roster and has a validator's credential to show.}
        refusals:
          description: Why roster nodes have refused it, or refused it as a member, in the last two seconds, and how many.
          type: array
          items:
            type: object
            required: [reason, message, nodes]
            properties: {reason: {enum: [no_room, bad_signature, not_active, untimely, key_in_use, busy, banned, other]}, message: {type: string}, nodes: *number}
        network_faults:
          description: What was wrong with its host's network or its line in the last slot or two. Each message ends with the fix.
          type: array
          items:
            type: object
            required: [reason, message, costs_votes]
            properties:
              reason: {enum: [small_mtu, policer, slow_line, names, listen, no_route, firewall, send_buffer, send_failed]}
              message: {type: string}
              costs_votes: {type: boolean, description: False if the node gets round it.}
        trouble: &trouble {type: [string, "null"], description: "Why no validator can vote here, with the fix."}
        upgrade_due: {type: [string, "null"], description: "A coming upgrade that this release cannot follow, with the fix."}
        beacon_nodes:
          description: In order of preference. Only those who may write are told their addresses and problems.
          type: array
          items: {type: object, required: [name, usable, problem], properties: {name: {type: string}, usable: {type: boolean}, problem: *text}}
        cannot_read_blocks: {type: boolean, description: "Beside a beacon chain, whether its last try to read the blocks failed."}
        opening_keystores: {type: boolean, description: "Whether its signer has yet to start, so that none of its keys signs."}
        unix_time_ms: *number
    Status:
      type: object
      required: [node, strategy, ready, trouble, slot_ms, deadlines_ms, since_genesis_ms, slots, peers, refusals]
      properties:
        node: {type: [integer, "null"], description: Its place on the roster; null for a builder.}
        strategy: {enum: [grid, flat, subnets]}
        ready: {type: boolean}
        trouble: *trouble
        slot_ms: {type: integer}
        deadlines_ms: {description: "When in the current slot the votes are due, and the aggregates.", type: array, items: {type: integer}}
        since_genesis_ms: {type: integer}
        slots:
          description: The previous slot and the current one.
          type: array
          items:
            type: object
            required: [slot, committees]
            properties:
              slot: {type: integer}
              committees:
                type: array
                items:
                  type: object
                  required: [size, votes, grew_ms]
                  properties: {size: {type: integer}, votes: {type: integer}, grew_ms: {type: integer}}
              quorum:
                description: Only if it was asked for, and the node has found two thirds of the stake on one value. Stakes are strings, and `stake` is as it was then. Its absence proves nothing.
                type: object
                required: [stake, total_stake]
                properties: {stake: {type: string}, total_stake: {type: string}}
        peers: {description: "Each peer's roster number, or `guest`.", type: array, items: {type: string}}
        refusals:
          type: array
          items:
            type: object
            required: [reason, count, meaning]
            properties: {reason: {type: string}, count: {type: integer}, meaning: {type: string}}
