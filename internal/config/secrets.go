package config

import (
	"fmt"
	"os"
	"strings"
	"unicode"

	"bitlark.example/bitlark/internal/transport/credentials"
)

const minSecretLength = 16

// ReadSecrets returns the cluster secrets.
func (c Common) ReadSecrets() (credentials.Secrets, error) {
	return ReadSecretFile("secret-file", c.SecretFile)
}

// ReadAdminToken returns the content of the setting admin-token-file.
func ReadAdminToken(path string) (string, error) { return readToken("admin-token-file", path) }

// LoadReadToken returns the content of the setting read-token-file, or "" without it.
func (d Directory) LoadReadToken(adminToken string) (string, error) {
	if d.ReadTokenFile == "" {
		return "", nil
	}
	token, err := readToken("read-token-file", d.ReadTokenFile)
	if err == nil && token == adminToken {
		return "", fmt.Errorf("read-token-file %q has the admin token, expected another one", d.ReadTokenFile)
	}
	return token, err
}

func readToken(key, path string) (string, error) {
	tokens, err := ReadSecretFile(key, path)
	if err != nil {
		return "", err
	}
	if len(tokens) != 1 {
		return "", fmt.Errorf("%s %q has %d tokens, expected 1", key, path, len(tokens))
	}
	return string(tokens[0]), nil
}

// ReadSecretFile returns the lines of the file at path, at least one. key names the setting in errors.
func ReadSecretFile(key, path string) (credentials.Secrets, error) {
	if path == "" {
		return nil, fmt.Errorf("%s is required; create one with: head -c 32 /dev/urandom | base64", key)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", key, err)
	}
	var secrets credentials.Secrets
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\ufeff"), "\n") {
		secret := strings.TrimSpace(line)
		if secret == "" {
			continue
		}
		if !isSecret(secret) {
			return nil, fmt.Errorf("%s %q: line %d is no secret; expected at least %d ASCII characters without spaces, "+
				"with a letter or digit, and no # or ; at the start", key, path, index+1, minSecretLength)
		}
		secrets = append(secrets, []byte(secret))
	}
	if len(secrets) == 0 {
		return nil, fmt.Errorf("%s %q is empty", key, path)
	}
	return secrets, nil
}

// isSecret is false for a comment, a separator and text in another encoding, which others can guess.
func isSecret(line string) bool {
	return len(line) >= minSecretLength && !strings.ContainsAny(line[:1], "#;") &&
		!strings.ContainsFunc(line, func(character rune) bool { return character <= ' ' || character > '~' }) &&
		strings.ContainsFunc(line, func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) })
}
