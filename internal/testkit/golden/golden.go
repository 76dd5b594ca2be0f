// Package golden keeps a generated file equal to the output of the test that generates it.
package golden

import (
	"flag"
	"os"
	"testing"
)

var shouldUpdate = flag.Bool("update", false, "rewrite generated files instead of comparing them")

// CheckFile fails t unless the file at path has the content expected. With -update, it writes the file.
func CheckFile(t testing.TB, path, expected string) {
	t.Helper()
	if *shouldUpdate {
		if err := os.WriteFile(path, []byte(expected), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		t.Errorf("%s is outdated (read error: %v); run this test with -update", path, err)
	}
}
