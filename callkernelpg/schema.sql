CREATE TABLE callkernel_schema (version integer NOT NULL);
INSERT INTO callkernel_schema VALUES (1);

-- The calls that were made in this database, and their results.
CREATE TABLE callkernel_calls (
	id            uuid PRIMARY KEY,
	service       text NOT NULL,
	method        text NOT NULL,
	request       bytea NOT NULL,
	state         text NOT NULL DEFAULT 'pending' CHECK (state IN ('pending', 'in_doubt', 'done', 'failed', 'cancelled')),
	call_id       text,
	response      bytea,
	error_code    text,
	error_message text,
	redrives      uuid,
	created_at    timestamptz NOT NULL DEFAULT now(),
	finished_at   timestamptz
);
CREATE INDEX callkernel_calls_finished ON callkernel_calls (service, finished_at) WHERE state IN ('done', 'cancelled');
CREATE INDEX callkernel_calls_failed ON callkernel_calls (service, finished_at) WHERE state = 'failed';

-- The calls and cancels that the kernel may lack. A cancel has no options.
CREATE TABLE callkernel_outbox (
	service    text,
	position   bigint GENERATED ALWAYS AS IDENTITY,
	id         uuid NOT NULL,
	options    bytea,
	byte_count integer NOT NULL DEFAULT 0,
	PRIMARY KEY (service, position)
);
CREATE INDEX callkernel_outbox_cancels ON callkernel_outbox (id) WHERE options IS NULL;

-- The latest batch that was taken from the outbox of each service.
CREATE TABLE callkernel_relays (
	service     text PRIMARY KEY,
	incarnation bigint NOT NULL,
	batch       bigint NOT NULL,
	positions   bigint[] NOT NULL DEFAULT '{}'
);

-- The latest ticket of each slot, which refuses all earlier ones. Never delete these rows.
CREATE TABLE callkernel_slots (
	incarnation bigint,
	slot        bigint,
	sequence    bigint NOT NULL,
	holder      text NOT NULL,
	outcome     text NOT NULL CHECK (outcome IN ('open', 'committed', 'voided')),
	response    bytea,
	PRIMARY KEY (incarnation, slot)
) WITH (fillfactor = 20);
