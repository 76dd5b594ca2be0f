package credentials

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
)

var (
	pemBlockPattern = regexp.MustCompile(`-----BEGIN ([A-Z0-9 ]+)-----([^-]*)-----END ([A-Z0-9 ]+)-----`)
	// pemFragmentPattern matches a boundary, the start of one at the end of the text, or the zeros of an incomplete write.
	pemFragmentPattern = regexp.MustCompile(`(BEGIN|END) [A-Z0-9 ]*(CERTIFICATE|KEY)|-----(BEGIN|END)|-[A-Z]*\z|\x00`)
	// unsupportedBlockPattern matches the types that hold certificates in another format than "CERTIFICATE".
	unsupportedBlockPattern = regexp.MustCompile(`.CERTIFICATE$|PKCS7`)
)

// readPEMFile returns every block of the file at path in the form that encoding/pem reads. That package
// skips a block that it cannot read, which would drop a part of a chain without an error.
func readPEMFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	normalized, err := normalizePEM(content)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	return normalized, nil
}

// normalizePEM accepts any white space, and text between the blocks (RFC 7468, sections 2 and 3).
func normalizePEM(content []byte) (normalized []byte, err error) {
	if bytes.Contains(content, []byte("BEGIN ENCRYPTED")) || bytes.Contains(content, []byte("Proc-Type: 4,ENCRYPTED")) {
		return nil, errors.New("the private key is encrypted; decrypt it with `openssl pkey`")
	}
	if !bytes.Contains(content, []byte("BEGIN ")) {
		return nil, errors.New("no PEM block found, expected ASCII or UTF-8 text with -----BEGIN; convert UTF-16, DER and PKCS #12 files first")
	}
	getLineNumber := func(offset int) int { return 1 + bytes.Count(content[:offset], []byte("\n")) }
	for offset := 0; ; {
		match, textEnd := pemBlockPattern.FindSubmatchIndex(content[offset:]), len(content)
		if match != nil {
			textEnd = offset + match[0]
		}
		if fragment := pemFragmentPattern.FindIndex(content[offset:textEnd]); fragment != nil {
			return nil, fmt.Errorf("the PEM block at line %d is truncated or malformed", getLineNumber(offset+fragment[0]))
		}
		if match == nil {
			return normalized, nil
		}
		getGroup := func(index int) string { return string(content[offset+match[2*index] : offset+match[2*index+1]]) }
		block, err := decodePEMBlock(getGroup(1), getGroup(2), getGroup(3))
		if err != nil {
			return nil, fmt.Errorf("the PEM block at line %d is malformed: %w", getLineNumber(textEnd), err)
		}
		normalized = append(normalized, pem.EncodeToMemory(block)...)
		offset += match[1]
	}
}

func decodePEMBlock(blockType, body, endType string) (*pem.Block, error) {
	if blockType != endType {
		return nil, fmt.Errorf("it begins as %q and ends as %q", blockType, endType)
	}
	if unsupportedBlockPattern.MatchString(blockType) {
		return nil, fmt.Errorf("its type is %q, expected CERTIFICATE", blockType)
	}
	decoded, err := base64.StdEncoding.DecodeString(strings.Join(strings.Fields(body), ""))
	if err == nil && blockType == "CERTIFICATE" {
		_, err = x509.ParseCertificate(decoded)
	}
	return &pem.Block{Type: blockType, Bytes: decoded}, err
}
