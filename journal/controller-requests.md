# Requests that never act twice, and deletion that cannot run away

## Retries

A client that loses a reply cannot know whether its request took effect, and it may retry on another controller.

|Option|Problem|
|---|---|
|Derive new identifiers from the idempotency key|Covers creation only. A retried `branch delete` would delete a newer branch of the same name, and a retried `endpoint set` would undo a later one.|
|Cache the HTTP response after the handler|A crash between the effect and the cache write repeats the effect.|
|Write a request record in the same etcd transaction as the effect|Chosen. A request with several effects (a restore with two routes) has one record per step, so a retry continues where the first attempt stopped.|

The cost is one more read and one more key per mutating request. Records expire after a day.

## Database creation

The first design reserved the name, then ran `initdb`, and let a reconciler resume an interrupted creation. Two
attempts could then import two different `initdb` results into one root branch. Instead each attempt uses new
identifiers and has no name until one final transaction publishes the name, the log and the endpoints. An abandoned
attempt is invisible, blocks nothing, and is deleted at its deadline.

## Deleting objects

The obvious orphan sweep lists object prefixes and deletes those without a branch record. It is correct under
concurrency, since a record precedes its objects. It was rejected because a controller that starts against an empty or
restored etcd would delete live data. Only a purge record, written in the transaction that removes the branch,
authorizes a deletion. A paused node can complete an upload after the sweep, so the prefix is swept again at growing
intervals for a day.

## Clocks

Retention needs the current time. With the controller's own clock, one forward jump would advance every horizon to the
head. Probes therefore return each node's clock. Cleanup uses the slowest clock, and only when most nodes answered: a
slow clock merely delays it. Validation of targets uses the local clock while it is within 1 s of the median, and the
median otherwise.
