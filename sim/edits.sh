# Sourced by the scripts that run the simulator on an edited copy of core. It needs what build.sh sets.
shopt -u patsub_replacement 2>/dev/null || true
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# each_variant FILE COMMAND
#
# In FILE, "=" names a variant, "@" a file of core, and each "-" line's text is replaced there by that of the "+" line
# after it. COMMAND is called for each variant, with $name set, and may call run_seeds.
each_variant() {
    local line copy old text
    name=
    while IFS= read -r line; do
        case $line in
        '= '*)
            [[ -z $name ]] || "$2"
            name=${line:2}
            rm -rf "$work/source" "$work/classes"
            mkdir "$work/source"
            ;;
        '@ '*)
            copy=$work/source/${line##*/}
            cp "$root/core/src/main/java/dev/tidewater/core/${line:2}" "$copy"
            ;;
        '- '*) old=${line:2} ;;
        '+'*)
            text=$(<"$copy")
            [[ $text == *"$old"* ]] || { echo "$name: ${copy##*/} no longer has: $old" >&2; exit 1; }
            printf '%s\n' "${text//"$old"/${line:2}}" >"$copy"
            ;;
        esac
    done <"$1"
    "$2"
}

# Takes the arguments of sim/run.
run_seeds() {
    "$jdk/javac" -cp "$classpath" -d "$work/classes" "$work"/source/*.java || exit
    "${java[@]}" -cp "$work/classes:$classpath" dev.tidewater.sim.Seeds "$@" </dev/null
}
