openapi: 3.1.0
info:
  title: Sealcast signer's Remote Signing API
  version: 0.1.0
  license: {name: MIT OR Apache-2.0, identifier: MIT OR Apache-2.0}
  description: |
    What `--signing-api` serves, in a node or in a signer apart: the part of Ethereum's Remote Signing API that validators need under
    Electra, Fulu and Gloas. It has a port of its own, on loopback only, and no token. The node's API is in `openapi.yaml`, and
    `guides/blocks.md` is the manual.
servers:
  - url: http://127.0.0.1:9001

paths:
  /api/v1/eth2/sign/{identifier}:
    post:
      summary: Sign one message
      description: |
        The signer makes the signing root itself, from the message and its own network file. A block or a vote is signed only
        once the record on disk holds it. Either may be kept waiting until half its slot: a block until the signer's chain
        feed has begun the slot, and a vote until the signer has cast its own.
      parameters:
        - {name: identifier, in: path, required: true, schema: {$ref: "#/components/schemas/PublicKey"}}
      requestBody:
        required: true
        description: At most 64 KiB, or 24 MiB for a payload's envelope.
        content: {application/json: {schema: {$ref: "#/components/schemas/Request"}}}
      responses:
        "200":
          description: JSON if `Accept` allows it, as `*/*` does, and else the bare signature. Asking again gives the same bytes.
          content:
            application/json:
              schema: {type: object, required: [signature], properties: {signature: &signature {$ref: "#/components/schemas/Signature"}}}
            text/plain: {schema: *signature}
        "400":
          description: The message is malformed, of an unknown type or a chain's own value, or `fork_info` or the signing root is not the signer's. A client may be one fork ahead of the beacon nodes, if the signer has had that fork before, or for a proposal in the fork's first epoch.
          content: &error {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
        "403": {description: "It comes from a web page, or is an exit and the signer lacks `--sign-exits`.", content: *error}
        "404": {description: "The signer does not hold the key, or is still watching for it elsewhere.", content: *error}
        "412":
          description: |
            Signing could be slashable. The message begins with the reason: `double_block`, `below_last_block`, `double_vote`,
            `surround_vote`, `needs_vouch`, `below_marks`, `barred` (an earlier life may have signed), `not_yet`, `watching`, `too_old`, `left` (deleted at another signer of a shared record), `no_duty` or `bad_value`.
          content: *error
        "500": {description: The record cannot be written., content: *error}
        "503": &busy {description: The signer is busy. Sending again is safe., content: *error}
  /api/v1/eth2/publicKeys:
    get:
      summary: The keys that sign now
      responses:
        "200":
          description: The list follows the Keymanager API's changes.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/PublicKey"}}}}
        "503": *busy
  /upcheck:
    get:
      summary: Whether the port is served
      responses:
        "200":
          description: It is.
          content:
            application/json: {schema: {type: object, required: [status], properties: {status: {const: OK}}}}
            text/plain: {schema: {const: OK}}
  /healthcheck:
    get:
      summary: Whether the signer's thread answers
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {type: object, required: [status, outcome], properties: {status: {const: UP}, outcome: {const: UP}}}
        "503": *busy

components:
  schemas:
    PublicKey: {type: string, pattern: "^0x[0-9a-fA-F]{96}$"}
    Signature: {type: string, pattern: "^0x[0-9a-f]{192}$"}
    Root: &root {type: string, pattern: "^0x[0-9a-fA-F]{64}$"}
    Error: {type: object, required: [code, message], properties: {code: {type: integer}, message: {type: string}}}
    Request:
      type: object
      description: Each `type` has one field with its message, a consensus container in the Beacon API's JSON.
      required: [type]
      properties:
        fork_info:
          type: object
          description: Needed for all but `VALIDATOR_REGISTRATION` and `BUILDER_REQUEST_AUTH`, and compared with the signer's.
          required: [fork, genesis_validators_root]
          properties:
            fork: {type: object, required: [previous_version, current_version, epoch]}
            genesis_validators_root: *root
        signing_root: *root
        signingRoot: *root
      oneOf:
        - required: [beacon_block]
          properties:
            type: {const: BLOCK_V2}
            beacon_block:
              type: object
              required: [block_header]
              properties: {block_header: {type: object, required: [slot, proposer_index, parent_root, state_root, body_root]}}
        - required: [attestation]
          properties: {type: {const: ATTESTATION}, attestation: {type: object, required: [slot, index, beacon_block_root, source, target]}}
        - required: [randao_reveal]
          properties: {type: {const: RANDAO_REVEAL}, randao_reveal: {type: object, required: [epoch]}}
        - required: [aggregation_slot]
          properties: {type: {const: AGGREGATION_SLOT}, aggregation_slot: {type: object, required: [slot]}}
        - required: [aggregate_and_proof]
          properties:
            type: {enum: [AGGREGATE_AND_PROOF_V2, AGGREGATE_AND_PROOF]}
            aggregate_and_proof:
              description: Wrapped with its fork's name, or bare as Vero 1.3 and Lighthouse send it.
              oneOf:
                - &aggregate {type: object, required: [aggregator_index, aggregate, selection_proof]}
                - {type: object, required: [data], properties: {version: {type: string}, data: *aggregate}}
        - required: [sync_committee_message]
          properties: {type: {const: SYNC_COMMITTEE_MESSAGE}, sync_committee_message: {type: object, required: [slot, beacon_block_root]}}
        - required: [sync_aggregator_selection_data]
          properties:
            type: {const: SYNC_COMMITTEE_SELECTION_PROOF}
            sync_aggregator_selection_data: {type: object, required: [slot, subcommittee_index]}
        - required: [contribution_and_proof]
          properties:
            type: {const: SYNC_COMMITTEE_CONTRIBUTION_AND_PROOF}
            contribution_and_proof: {type: object, required: [aggregator_index, contribution, selection_proof]}
        - required: [validator_registration]
          properties:
            type: {const: VALIDATOR_REGISTRATION}
            validator_registration: {type: object, required: [fee_recipient, gas_limit, timestamp, pubkey]}
        - required: [execution_payload_envelope]
          properties:
            type: {const: EXECUTION_PAYLOAD_ENVELOPE}
            execution_payload_envelope:
              type: object
              required: [data]
              properties: {data: {type: object, required: [payload, execution_requests, builder_index, beacon_block_root, parent_beacon_block_root]}}
        - required: [payload_attestation_message]
          properties:
            type: {const: PAYLOAD_ATTESTATION_MESSAGE}
            payload_attestation_message:
              type: object
              required: [data]
              properties: {data: {type: object, required: [beacon_block_root, slot, payload_present, blob_data_available]}}
        - required: [proposer_preferences]
          properties:
            type: {const: PROPOSER_PREFERENCES}
            proposer_preferences:
              type: object
              required: [data]
              properties: {data: {type: object, required: [dependent_root, proposal_slot, validator_index, fee_recipient, target_gas_limit]}}
        - required: [builder_request_auth]
          properties:
            type: {const: BUILDER_REQUEST_AUTH}
            builder_request_auth:
              type: object
              required: [data]
              properties: {data: {type: object, required: [data, slot]}}
        - required: [voluntary_exit]
          properties: {type: {const: VOLUNTARY_EXIT}, voluntary_exit: {type: object, required: [epoch, validator_index]}}
