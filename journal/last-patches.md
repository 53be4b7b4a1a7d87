# Two patches that are not in

2027-01-06. A million new seeds found these bugs after [the last audit](../docs/audit.md). Both patches change the protocol, and there was no time left to repeat the seeds and the audit on them.
Each applies to 0c404513, and all of `ctest -L simulation` passed with it, once its tests were no longer marked as known issues.

## A member that a new coordinator's record has missed

For [two](bugs/a-member-gets-replies-but-never-the-record.md) [hangs](bugs/a-member-that-only-answers-probes-is-awaited-for-ever.md). A reviewer read that it adds at most one probe for each member, and one read of the ledger for each lagging node every 9 s,
and saw no false eviction or wrong answer on 40 to 72 local machines, with the coordinator killed or paused. Nobody has tried it on hundreds.

```diff
--- a/src/protocol/coordinator/failure_detector.cpp
+++ b/src/protocol/coordinator/failure_detector.cpp
@@ -144,5 +144,9 @@ void FailureDetector::probe_if_in_doubt(PeerState& peer) {
   const Duration unheard = context_.now - peer.heard_at;
   const Duration interval = context_.timeouts().heartbeat();
-  const bool is_in_doubt = peer.broken_at || unheard > 3 * interval ||
+  // Answers to the prober are no heartbeats, and only a probe from here ends the wait for a relay.
+  const bool is_awaited_in_vain = context_.settings.has_relays() && !peer.heartbeat &&
+                                  peer.probed_at == Time() &&
+                                  context_.now - began_at_ > context_.timeouts().first_contact();
+  const bool is_in_doubt = peer.broken_at || is_awaited_in_vain || unheard > 3 * interval ||
                            (peer.suspected_since && unheard > context_.timeouts().probe_interval());
   if (!is_in_doubt || (peer.first_probed_at && context_.now - peer.probed_at < interval)) return;
--- a/src/protocol/node.hpp
+++ b/src/protocol/node.hpp
@@ -77,4 +77,5 @@ class Node {
   // A reply that arrived before the record that it belongs to.
   std::optional<HeartbeatReply> early_reply_;
+  Time behind_since_{};  // when the first of those came, since the last record
   Checkpoint checkpoint_;
   OutageTracker outages_;
--- a/src/protocol/node/node.cpp
+++ b/src/protocol/node/node.cpp
@@ -214,5 +214,9 @@ void Node::on_reply(HeartbeatReply reply) {
     // The record is on its way, which in a large job can take longer than the failure timeout.
     election_.on_coordinator_heard(reply);
+    if (!early_reply_) behind_since_ = context_.now;
     early_reply_ = std::move(reply);
+    // But replies may come through a relay while the record's way is cut.
+    const Duration patience = context_.timeouts().first_contact();
+    if (context_.now - behind_since_ > patience) ledger_.refresh(patience);
     return;
   }
```

## A disk's probe

For [a sound disk that looks failed](bugs/a-collected-probe-makes-a-sound-disk-look-failed.md). Nobody has reviewed it.

```diff
--- a/src/protocol/node/disk_health.cpp
+++ b/src/protocol/node/disk_health.cpp
@@ -25,8 +25,8 @@ void DiskHealth::on_write_failed() {
 void DiskHealth::on_read_failed() {
   const Bytes blob = make_probe();
-  store_.put(hash_of(blob), blob, [this, hash = hash_of(blob)](bool /*written*/) {
-    store_.get(hash, [this](const std::optional<Bytes>& read) {
-      if (!read) on_write_failed();
-    });
+  // They are asked for together, or a collection of garbage between them would delete the probe.
+  store_.put(hash_of(blob), blob, [](bool /*written*/) {});
+  store_.get(hash_of(blob), [this](const std::optional<Bytes>& read) {
+    if (!read) on_write_failed();
   });
 }
```
