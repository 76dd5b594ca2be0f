package main

import (
	"encoding/json"
	"strings"
	"testing"

	"bitlark.example/bitlark/client"
)

func TestStatusWarnsOfIncompleteFigures(t *testing.T) {
	var status client.ClusterStatus
	if err := json.Unmarshal([]byte(`{
		"top_streams": [{"stream": "complete"}, {"stream": "top", "incomplete": true}],
		"troubled_streams": [{"name": "top", "incomplete": true}, {"name": "troubled", "incomplete": true}]
	}`), &status); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	printWarnings(&output, status)
	if expected := "Warning for top, troubled:\n  " + incompleteFiguresWarning; !strings.Contains(output.String(), expected) {
		t.Errorf("output = %q, expected %q", output.String(), expected)
	}
}
