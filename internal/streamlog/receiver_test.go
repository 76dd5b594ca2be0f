package streamlog

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"bitlark.example/bitlark/internal/streamlog/logpb"
)

func TestLargeMessageWithNestedSegmentsIsRejected(t *testing.T) {
	const appendField, segmentField, renditionTailsField = 4, 1, 32
	fields, sizes := []protowire.Number{appendField, segmentField}, []int{0}
	for sizes[len(sizes)-1] <= maxGeneratedDecoderBytes {
		fields = append(fields, renditionTailsField)
		sizes = append(sizes, protowire.SizeTag(renditionTailsField)+protowire.SizeBytes(sizes[len(sizes)-1]))
	}
	sizes = append(sizes, protowire.SizeTag(segmentField)+protowire.SizeBytes(sizes[len(sizes)-1]))
	var header []byte
	for depth, field := range fields {
		header = protowire.AppendVarint(protowire.AppendTag(header, field, protowire.BytesType), uint64(sizes[len(sizes)-1-depth]))
	}
	if err := decodeMessage(header, &logpb.Message{}); err == nil {
		t.Errorf("decodeMessage accepts a depth of %d, expected an error", len(fields))
	}
}

func FuzzDecodeMessage(f *testing.F) {
	entry := &logpb.Segment{Epoch: 1, Number: 2, Digest: []byte("digest"), RenditionTails: []*logpb.Segment{{Number: 3}}}
	for _, message := range []*logpb.Message{
		{Stream: "a", Kind: &logpb.Message_Append{Append: &logpb.Append{Segment: entry}}},
		{Kind: &logpb.Message_Pong{Pong: &logpb.Pong{Streams: []*logpb.StreamStatus{{Stream: "a", MissingRanges: []uint64{1, 2}}}}}},
		{Kind: &logpb.Message_CopyAccept{CopyAccept: &logpb.CopyAccept{}}},
	} {
		header, _ := proto.Marshal(message)
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var expected, actual logpb.Message
		if decodeMessage(input, &logpb.Message{}) != nil || (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(input, &expected) != nil {
			return
		}
		header, err := expected.MarshalVT()
		if err != nil || actual.UnmarshalVT(header) != nil || !proto.Equal(&actual, &expected) {
			t.Errorf("generated round trip = %v, %v, expected %v", &actual, err, &expected)
		}
	})
}
