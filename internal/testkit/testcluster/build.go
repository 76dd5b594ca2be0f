package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const binaryDirectoryVariable = "BITLARK_TEST_BINARY_DIRECTORY"

// RunTests builds the commands, runs the tests and returns their exit code. Call it in TestMain.
// The commands are built with the race detector if the test binary is.
func RunTests(m *testing.M) int {
	directory, err := os.MkdirTemp("", "bitlark-binaries-")
	if err == nil {
		defer os.RemoveAll(directory)
		err = errors.Join(buildCommands(directory), trustCertificate(directory))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return m.Run()
}

// GetBinaryPath returns the path of the command name, which RunTests has built.
func GetBinaryPath(name string) string {
	return filepath.Join(os.Getenv(binaryDirectoryVariable), name)
}

// BuildUninstrumented returns the path of the command name without the race detector, for a load that
// would otherwise need more than 2 cores.
func BuildUninstrumented(t *testing.T, name string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "bitlark.example/bitlark/cmd/"+name).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", name, err, output)
	}
	return path
}

// trustCertificate creates the certificate of every cluster with Options.TLS.
func trustCertificate(directory string) error {
	files, err := devcluster.PrepareCertificate(directory)
	if err != nil {
		return err
	}
	return credentials.SetDefaultAuthorities(files.Authority)
}

func buildCommands(directory string) error {
	arguments := []string{"build", "-o", directory}
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		arguments = append(arguments, "-race")
	}
	if output, err := exec.Command("go", append(arguments, "bitlark.example/bitlark/cmd/...")...).CombinedOutput(); err != nil {
		return fmt.Errorf("build commands: %w\n%s", err, output)
	}
	// The race detector otherwise delays the exit of every command by 1 s.
	return errors.Join(os.Setenv("GORACE", os.Getenv("GORACE")+" atexit_sleep_ms=0"), os.Setenv(binaryDirectoryVariable, directory))
}
