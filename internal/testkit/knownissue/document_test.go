package knownissue

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// listMarkedTests returns the tests in root whose function calls ExpectFailure, ascending.
func listMarkedTests(t *testing.T, root fs.FS) (names []string) {
	testName := regexp.MustCompile(`^Test\w+`)
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/testkit/knownissue/") {
			return err
		}
		source, err := fs.ReadFile(root, path)
		for function := range strings.SplitSeq(string(source), "\nfunc ") {
			if strings.Contains(function, "knownissue.ExpectFailure(") {
				names = append(names, testName.FindString(function))
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(slices.Values(names))
}

func TestDocumentNamesExactlyTheExpectedFailures(t *testing.T) {
	root := os.DirFS("../../..")
	document, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed, marked := regexp.MustCompile(`\bTest[A-Z]\w+`).FindAllString(string(document), -1), listMarkedTests(t, root)
	for _, name := range slices.Concat(listed, marked) {
		if isListed, isMarked := slices.Contains(listed, name), slices.Contains(marked, name); isListed != isMarked {
			t.Errorf("test %q: named in the known issues = %t, calls ExpectFailure = %t", name, isListed, isMarked)
		}
	}
}
