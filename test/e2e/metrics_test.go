package e2e

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/devcluster"
)

// readNodeMetric returns the sum of all series of the metric name on node.
func readNodeMetric(t testing.TB, node devcluster.Node, name string) (sum float64) {
	t.Helper()
	response, err := http.Get(node.URL + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); strings.HasPrefix(line, name) {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				t.Fatal(err)
			}
			sum += value
		}
	}
	return sum
}
