package ingest

import "context"

func (*fakeMetadata) IsKeyCurrent(string, string, int64) bool { return true }
func (*fakeMetadata) HoldKey(string, int64) bool              { return true }
func (*fakeMetadata) LoadKey(context.Context, string) error   { return nil }
