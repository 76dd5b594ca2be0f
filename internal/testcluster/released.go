package testcluster

import (
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"
)

// Releases whose nodes, clients and stored data must work with the work tree.
const (
	FirstReleaseCommit = "1924d69"
	LastReleaseCommit  = "074a7c2"
)

// releasedBuilds serializes the builds of parallel tests.
var releasedBuilds sync.Mutex

// BuildReleasedCommand is BuildCommandAtCommit for LastReleaseCommit.
func BuildReleasedCommand(t testing.TB, packageDirectory string) string {
	t.Helper()
	return BuildCommandAtCommit(t, LastReleaseCommit, packageDirectory)
}

// BuildCommandAtCommit builds a main package against the source of releasedCommit, which it takes
// from the git history, and returns the binary's path. packageDirectory is relative to the repository's
// root, such as "cmd/bitlark". If the release lacks it, it is copied from the work tree, so a test
// program can use the released Go client. Each package is built once.
func BuildCommandAtCommit(t testing.TB, releasedCommit, packageDirectory string) string {
	t.Helper()
	releasedBuilds.Lock()
	defer releasedBuilds.Unlock()
	runCommand := func(directory, name string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("build %s of commit %s: %v: %v\n%s", packageDirectory, releasedCommit, command, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	root := runCommand("", "git", "rev-parse", "--show-toplevel")
	source, binaryPath := GetBinaryPath(releasedCommit), GetBinaryPath(releasedCommit+"-"+path.Base(packageDirectory))
	if isAbsent(source) {
		runCommand(root, "git", "archive", "--prefix="+releasedCommit+"/", "--output="+source+".tar", releasedCommit)
		runCommand(filepath.Dir(source), "tar", "-xf", source+".tar")
	}
	if target := filepath.Join(source, packageDirectory); isAbsent(target) {
		if err := os.CopyFS(target, os.DirFS(filepath.Join(root, packageDirectory))); err != nil {
			t.Fatal(err)
		}
	}
	if isAbsent(binaryPath) {
		runCommand(source, "go", "build", "-buildvcs=false", "-o", binaryPath, "./"+packageDirectory)
	}
	return binaryPath
}

func isAbsent(filePath string) bool {
	_, err := os.Stat(filePath)
	return err != nil
}
