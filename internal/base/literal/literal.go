// Package literal refuses paths, URLs and secrets whose literal text is probably not what their author meant.
//
// Bilberry expands nothing, so a variable reference that a shell or template engine left in a value would otherwise
// become a directory, a key prefix or a token. Errors are predicates for the caller to prefix with the value's name.
// They never quote the value, which may be or contain a secret.
package literal

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const (
	templateSyntax = `\$\{.*\}|\$\(.*\)|\{\{.*\}\}|\{%.*%\}|<%.*%>`
	quotationMarks = "\"'`‘’“”"
)

var (
	placeholderPattern = regexp.MustCompile(templateSyntax + `|\$[A-Za-z_{(]|<[\w .-]+>|\{\w+\}|%[A-Z_]{3,}%`)
	// A generated password may contain any punctuation, so the short forms must span the secret or be a clear name.
	secretPlaceholderPattern = regexp.MustCompile(templateSyntax +
		`|^\W?(\$\w+|<.*>|\{\w+\}|%\w+%|__\w+__|@\w+@)\W?$|\$[A-Z]+_[A-Z_]{2,}|\$[A-Z]{4,}$|<[A-Za-z]+([ _-][A-Za-z]+)+>`)
	secretReferencePattern = regexp.MustCompile(
		`^([a-z][a-z0-9+]*://|(env|file|vault|ssm|secret):|arn:aws|ENC\[|(@|~|\.\.?)/\w+[/.]|@?/(run|etc|var|mnt|home)/)`)
	exampleSecretPattern = regexp.MustCompile(
		`(?i)^replace([ _-]|$)|(change|replace)[ _-]?(me|this)|placeholder|^your[ _-]|[ _-]here$|openssl rand|^(x+|\*+)$`)
	schemePattern = regexp.MustCompile(`^([A-Za-z][A-Za-z0-9+]+://|file:/)`)

	errPlaceholder = errors.New(
		"contains a placeholder such as ${NAME}, $NAME, {{ name }} or <name>, which is not expanded; write the value itself")
)

// CheckText refuses a placeholder, and characters that were pasted with the value.
func CheckText(text string) error {
	if placeholderPattern.MatchString(text) {
		return errPlaceholder
	}
	return checkCharacters(text)
}

func checkCharacters(text string) error {
	first, _ := utf8.DecodeRuneInString(text)
	last, _ := utf8.DecodeLastRuneInString(text)
	switch {
	case strings.TrimSpace(text) != text:
		return errors.New("starts or ends with white space; remove it")
	case !utf8.ValidString(text) || strings.ContainsFunc(text, isInvisible):
		return errors.New("contains a line break, an invisible character or invalid UTF-8; remove it")
	case strings.ContainsRune(quotationMarks, first) && strings.ContainsRune(quotationMarks, last):
		return errors.New("is enclosed in quotation marks, which would be part of the value; remove them")
	}
	return nil
}

func isInvisible(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp) || character == '\u00a0'
}

// CheckUnguessable refuses text that stands for a secret, and that anyone who has seen the template therefore knows.
func CheckUnguessable(secret string) error {
	switch secret = strings.TrimSpace(secret); {
	case secretPlaceholderPattern.MatchString(secret):
		return errPlaceholder
	case secretReferencePattern.MatchString(secret):
		return errors.New("is a path or a reference to a secret, which is not resolved; write the secret itself")
	case exampleSecretPattern.MatchString(secret):
		return errors.New("is example text; generate a secret with `openssl rand -hex 32`")
	}
	return nil
}

// CheckSecret refuses what CheckUnguessable does, and characters that were pasted with the secret.
func CheckSecret(secret string) error {
	if err := CheckUnguessable(secret); err != nil {
		return err
	}
	if strings.HasPrefix(secret, "Bearer ") {
		return errors.New(`starts with "Bearer ", which belongs to the HTTP header; remove it`)
	}
	return checkCharacters(secret)
}

// CheckPath refuses a local path that a shell would have changed, or that is no path. The part of path that exists
// in the file system is exempt from CheckText, so that a directory with an unusual name stays usable.
func CheckPath(path string) error {
	switch {
	case strings.HasPrefix(path, "~"):
		return errors.New("starts with ~, which is not expanded; write an absolute path, or ./~ for that name")
	case strings.HasPrefix(path, "-"):
		return errors.New("starts with -, but must name a file or directory; write ./- for such a name")
	case schemePattern.MatchString(path):
		return errors.New("is a URL, expected a local path")
	}
	return CheckText(trimExistingPrefix(path))
}

func trimExistingPrefix(path string) string {
	path = filepath.Clean(path)
	for prefix := path; prefix != filepath.Dir(prefix); prefix = filepath.Dir(prefix) {
		//nolint:forbidigo // Paths are checked before a node starts.
		if _, err := os.Lstat(prefix); err == nil {
			return path[len(prefix):]
		}
	}
	return path
}

// ParseHTTPURL parses the base URL of a server: a scheme, a host, and optionally a port and a path.
func ParseHTTPURL(text string) (*url.URL, error) {
	if err := CheckText(text); err != nil {
		return nil, err
	}
	parsed, err := url.Parse(text)
	switch {
	case strings.Contains(text, "@"):
		return nil, errors.New("must be an http or https URL without credentials")
	case err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https":
		return nil, errors.New("is not an http or https URL, expected https://HOST:PORT")
	case strings.ContainsAny(text, "?#&; "):
		return nil, errors.New("has a query, a fragment or a space, expected " + parsed.Scheme + "://" + parsed.Host)
	case strings.Contains(parsed.Path, "//"):
		return nil, errors.New("has a repeated scheme or slash, expected https://HOST:PORT")
	}
	if parsed.Port() != "" || strings.HasSuffix(parsed.Host, ":") {
		if port, err := strconv.ParseUint(parsed.Port(), 10, 16); err != nil || port == 0 {
			return nil, errors.New("has an invalid port, expected 1 to 65535")
		}
	}
	return parsed, nil
}
