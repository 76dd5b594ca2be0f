package history

import (
	"slices"
	"time"
)

// visitFields defines the columns of failures. Each field is stored relative to one that predicts it.
func (f *failures) visitFields(c *tableCodec) {
	visitRows(c, &f.findings, (*findingRow).visitFields)
	visitRows(c, &f.collectedWaits, (*wait).visitFields)
	visitRows(c, &f.streamWaits, (*wait).visitKeyAndWitness)
	visitRows(c, &f.skips, (*skipRow).visitFields)
	visitRows(c, &f.fetches, (*Fetch).visitFields)
}

func (r *findingRow) visitFields(c *tableCodec) {
	c.visitString("clause", (*string)(&r.key.Clause))
	c.visitFlags("finding flags", &r.key.IsStaleRefusal)
	r.visitWithKey(c, &r.key.Scope, &r.key.Second)
}

func (r *skipRow) visitFields(c *tableCodec) {
	r.visitWithKey(c, &r.key.Scope, &r.key.Second)
	visitOffset(c, "gap last", &r.key.Gap.Last, r.Sample.Number)
	visitOffset(c, "gap first", &r.key.Gap.First, r.Sample.Number)
	visitOffset(c, "owed from", &r.key.OwedFrom, newInstant(time.Unix(r.key.Second, 0)))
}

func (f *finding) visitWithKey(c *tableCodec, keyScope *scope, second *int64) {
	f.Sample.visitWithScope(c, keyScope)
	visitOffset(c, "second", second, f.Sample.At.Unix())
	visitOffset(c, "count", &f.Count, 0)
}

func (w *wait) visitKeyAndWitness(c *tableCodec) {
	key := &w.Key
	w.Witness.visitWithScope(c, &key.Scope)
	visitChange(c, "covered number", &key.CoveredNumber)
	visitOffset(c, "received number", &key.ReceivedNumber, key.CoveredNumber)
	visitOffset(c, "served second", &key.ServedSecond, w.Witness.At.Unix())
	c.visitFlags("wait flags", &key.HasSlowLink, &key.ExceedsResumeBound, &key.IsResponse, &w.IsLate)
	c.visitString("next server", &key.NextServer)
}

func (w *wait) visitFields(c *tableCodec) {
	w.visitKeyAndWitness(c)
	visitOffset(c, "next number", &w.NextNumber, w.Key.CoveredNumber)
	visitOffset(c, "next at", &w.NextAt, newInstant(w.Witness.At))
	visitOffset(c, "outstanding at", &w.OutstandingAt, w.NextAt)
}

// visitFields omits Content, which a failed fetch does not have.
func (f *Fetch) visitFields(c *tableCodec) {
	c.visitString("stream", &f.Stream)
	visitChange(c, "number", &f.Number)
	c.visitTime("at", &f.StartedAt)
	visitOffset(c, "status", &f.Status, 0)
	c.visitFlags("fetch flags", &f.IsPart)
	visitOffset(c, "part", &f.Part, 0)
}

// visitWithScope requires that v is about the stream of keyScope.
func (v *Violation) visitWithScope(c *tableCodec, keyScope *scope) {
	c.visitString("stream", &keyScope.Stream)
	c.visitString("server", &keyScope.Server)
	c.visitString("peer", &keyScope.Peer)
	// The codec assigns to each field, and the recorder's state has the same exchanges.
	v.Stream, v.Exchanges = keyScope.Stream, slices.Clone(v.Exchanges)
	c.visitString("sample clause", (*string)(&v.Clause))
	c.visitTime("at", &v.At)
	visitChange(c, "number", &v.Number)
	visitOffset(c, "viewer", &v.ViewerID, 0)
	c.visitString("detail", &v.Detail)
	visitRows(c, &v.Exchanges, (*TracedExchange).visitFields)
}

func (e *TracedExchange) visitFields(c *tableCodec) {
	for _, field := range []*time.Time{&e.SentAt, &e.HeadersAt, &e.FinishedAt} {
		c.visitTime("exchange time", field)
	}
	c.visitString("exchange host", &e.Host)
	visitOffset(c, "status", &e.Status, 0)
	visitChange(c, "exchange number", &e.Number)
	c.visitString("problem", (*string)(&e.Problem))
}

func (c *tableCodec) visitTime(column string, field *time.Time) {
	at := newInstant(*field)
	visitChange(c, column, &at)
	*field = at.toTime()
}
