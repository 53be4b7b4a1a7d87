# Our own serializer

**Problem.** State, messages, merged values and the protocol's own messages all become bytes. The
first plan was to use cereal, a C++ library for that.

**Why not cereal.** Four needs, each of which would have meant working around it:

- Lengths must be checked before anything is allocated. Cereal resizes a container to whatever
  length it reads.
- Equal values must give equal bytes, or replay takes a deterministic callback for one that is not,
  and commits send unchanged state again. So padding must never be written, and yet an array of
  structs without padding should be one `memcpy`.
- A large buffer should go to the socket, and come back from it, without a copy. Cereal's archives
  go through streams.
- No private library may show through the public headers, and an analyst's types are serialized in
  the analyst's own translation unit.

**Choice.** One header of our own, `include/blockwork/serialize.hpp`. Plain structs are taken apart
with structured bindings, so they need no code at all; other classes need one line,
`void serialize(auto& archive)`, as with cereal. We did not measure the two against each other: the
reasons are not about speed.

**Limits.** The format is the machine's own byte order, so a job's machines must agree in it. A
struct with a base class, a C array or more than 24 fields needs the one line. An `unordered_map`
may come back in another order; if a callback's output depends on that order, replay notices and
rolls back.
