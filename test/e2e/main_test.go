// Package e2e tests the real commands, with one process for each node.
package e2e

import (
	"os"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }
